package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.coordination.ListenAddress;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** The coordinators' client addresses, and the index of this process among them. */
record Ensemble(List<Address> members, int ownIndex) {
  private static final int QUORUM_PORT_OFFSET = 1;
  private static final int ELECTION_PORT_OFFSET = 2;
  private static final int MAX_PORT = 65_535;

  /** Throws {@code INVALID_ARGUMENT} unless {@code members} is valid and has {@code ownAddress}. */
  static Ensemble create(List<Address> members, Address ownAddress) {
    var ensemble = new Ensemble(members, members.indexOf(ownAddress));
    ensemble.checkCondition(
        members.size() == 3 || members.size() == 5, "expected 3 or 5 addresses");
    ensemble.checkCondition(
        members.contains(ownAddress), "expected it to list this coordinator, " + ownAddress);
    var usedAddresses = new HashSet<Address>();
    for (int index = 0; index < members.size(); index++) {
      for (int offset = 0; offset <= CoordinatorSettings.RPC_PORT_OFFSET; offset++) {
        Address address = ensemble.getAddress(index, offset);
        ensemble.checkCondition(
            address.port() <= MAX_PORT && usedAddresses.add(address),
            "each coordinator needs four consecutive ports, and " + address + " is not available");
      }
    }
    return ensemble;
  }

  /** Returns a copy from which to take the addresses that this member binds. */
  Ensemble withOwnListenAddress(Settings settings) {
    var newMembers = new ArrayList<>(members);
    newMembers.set(ownIndex, ListenAddress.selectAddress(settings, members.get(ownIndex)));
    return new Ensemble(newMembers, ownIndex);
  }

  int getMemberCount() {
    return members.size();
  }

  /** Returns how many peers form a majority together with this member. */
  int getQuorumPeerCount() {
    return members.size() / 2;
  }

  List<Integer> listPeerIndexes() {
    return IntStream.range(0, members.size()).filter(index -> index != ownIndex).boxed().toList();
  }

  /**
   * Returns the id by which ZooKeeper counts the member's votes and acknowledgements. It includes
   * the address, so that a replaced process cannot act as its successor. Elections prefer higher
   * ids, and session ids start with the lowest byte, so the index is at both ends.
   */
  long getServerId(int index) {
    var checksum = new CRC32C();
    checksum.update(members.get(index).toString().getBytes(StandardCharsets.UTF_8));
    long number = index + 1L;
    return (number << (Integer.SIZE + Byte.SIZE)) | (checksum.getValue() << Byte.SIZE) | number;
  }

  /** Returns the index of the member with {@code serverId}, or -1. */
  int findMemberIndex(long serverId) {
    return IntStream.range(0, members.size())
        .filter(index -> getServerId(index) == serverId)
        .findFirst()
        .orElse(-1);
  }

  Address getQuorumAddress(int index) {
    return getAddress(index, QUORUM_PORT_OFFSET);
  }

  Address getElectionAddress(int index) {
    return getAddress(index, ELECTION_PORT_OFFSET);
  }

  Address getTransportAddress(int index) {
    return getAddress(index, CoordinatorSettings.RPC_PORT_OFFSET);
  }

  /**
   * Returns whether the peer's list equals this one, apart from the address of one third member,
   * which is being replaced. Its old and its new process can never both pass {@link
   * RestartEvidence}, because each needs responses from a majority that lists its address. An old
   * process that never stopped has another {@link #getServerId}.
   */
  boolean isCompatible(List<Address> peerMembers, int peerIndex) {
    if (peerMembers.size() != members.size()) {
      return false;
    }
    List<Integer> changedIndexes =
        IntStream.range(0, members.size())
            .filter(index -> !members.get(index).equals(peerMembers.get(index)))
            .boxed()
            .toList();
    return changedIndexes.size() <= 1
        && !changedIndexes.contains(ownIndex)
        && !changedIndexes.contains(peerIndex);
  }

  /** Returns whether one of the two lists is a proper prefix of the other, as during a growth. */
  boolean differsOnlyInLength(List<Address> peerMembers) {
    int commonCount = Math.min(members.size(), peerMembers.size());
    return members.size() != peerMembers.size()
        && members.subList(0, commonCount).equals(peerMembers.subList(0, commonCount));
  }

  String formatMembers() {
    return members.stream().map(Address::toString).collect(Collectors.joining(","));
  }

  private Address getAddress(int index, int portOffset) {
    return new Address(members.get(index).host(), members.get(index).port() + portOffset);
  }

  private void checkCondition(boolean condition, String expectation) {
    if (!condition) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid setting coordinators=" + formatMembers() + ": " + expectation);
    }
  }
}
