package io.regionstore.fileservice.disk;

import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a replica's disk file: {@code FILEID-INCARNATION-SEQUENCE.replica}, in unsigned
 * decimal, with a further {@code .tmp} for a file that a restart discards.
 *
 * <p>No name is used twice, so a deletion in progress cannot hit a new replica of the same file. If
 * a crash leaves two replicas of one file, the later one counts.
 */
public record ReplicaName(long fileId, long incarnation, long sequence, boolean isTemporary) {
  public static final Comparator<ReplicaName> CREATION_ORDER =
      Comparator.comparingLong(ReplicaName::incarnation).thenComparingLong(ReplicaName::sequence);

  private static final Pattern FORMAT =
      Pattern.compile("(1?[0-9]{1,19})-([0-9]{1,18})-([0-9]{1,18})\\.replica(\\.tmp)?");

  public static Optional<ReplicaName> parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    return matcher.matches()
        ? Optional.of(
            new ReplicaName(
                Long.parseUnsignedLong(matcher.group(1)),
                Long.parseLong(matcher.group(2)),
                Long.parseLong(matcher.group(3)),
                matcher.group(4) != null))
        : Optional.empty();
  }

  public ReplicaName withTemporary(boolean newIsTemporary) {
    return new ReplicaName(fileId, incarnation, sequence, newIsTemporary);
  }

  @Override
  public String toString() {
    return Long.toUnsignedString(fileId)
        + "-"
        + incarnation
        + "-"
        + sequence
        + (isTemporary ? ".replica.tmp" : ".replica");
  }
}
