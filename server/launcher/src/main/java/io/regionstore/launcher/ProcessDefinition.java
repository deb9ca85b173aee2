package io.regionstore.launcher;

import io.regionstore.rpc.Address;

/** One process of a local cluster. Its name is its role and its number, counted from 1. */
record ProcessDefinition(Role role, int number, int port) {
  static final String HOST = "127.0.0.1";

  String getName() {
    return role + "-" + number;
  }

  Address getAddress() {
    return new Address(HOST, port);
  }

  /** Returns the port after the last one that the process uses. */
  int getEndPort() {
    return port + role.getPortCount();
  }
}
