package io.regionstore.client;

/** One live region server. */
public record ServerInfo(String name, String address, int regionCount, boolean isDraining) {}
