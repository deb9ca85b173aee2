package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.ByteText;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Increments and appends that are applied to one row atomically and in order. Each reads the newest
 * version of its column and writes a new one. Immutable.
 */
public final class RowUpdate {
  /** An append of {@code suffix} if that is not null, and otherwise an increment. */
  @InternalApi
  public record Rule(String family, byte[] qualifier, long amount, byte @Nullable [] suffix) {
    @Override
    public String toString() {
      return "%s:%s+=%s"
          .formatted(
              family,
              ByteText.format(qualifier),
              suffix == null ? amount : ByteText.format(suffix));
    }
  }

  @InternalApi public final byte[] key;
  @InternalApi public final List<Rule> rules;

  private RowUpdate(byte[] key, List<Rule> rules) {
    this.key = key;
    this.rules = rules;
  }

  public static RowUpdate create(byte[] key) {
    return new RowUpdate(Arguments.copyKey(key), List.of());
  }

  public static RowUpdate create(String key) {
    return create(Arguments.encodeUtf8(key));
  }

  /** Adds {@code amount} to an 8-byte big-endian integer. An absent cell counts as 0. */
  public RowUpdate withIncrement(String family, byte[] qualifier, long amount) {
    return withRule(new Rule(family, qualifier.clone(), amount, null));
  }

  /** Appends {@code suffix} to a value. An absent cell counts as empty. */
  public RowUpdate withAppend(String family, byte[] qualifier, byte[] suffix) {
    Arguments.checkValue(suffix);
    return withRule(new Rule(family, qualifier.clone(), 0, suffix.clone()));
  }

  @InternalApi
  public long getPayloadBytes() {
    return rules.stream()
        .mapToLong(
            rule ->
                rule.qualifier().length
                    + (rule.suffix() == null ? Long.BYTES : rule.suffix().length))
        .sum();
  }

  private RowUpdate withRule(Rule rule) {
    Arguments.checkQualifier(rule.qualifier());
    return new RowUpdate(key, Arguments.appendElement(rules, rule));
  }
}
