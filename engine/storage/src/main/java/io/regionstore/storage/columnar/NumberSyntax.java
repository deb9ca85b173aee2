package io.regionstore.storage.columnar;

import org.jspecify.annotations.Nullable;

/**
 * Where a value has its number, as a state machine over the value's tokens. It is conservative: a
 * null state means that the text must be parsed, and not that it is invalid.
 *
 * @param <S> an immutable state, with value equality
 */
public abstract sealed class NumberSyntax<S> permits JsonSyntax, NumberSyntax.DecimalSyntax {
  /** Returns the syntax of a value that is only a decimal number. */
  public static NumberSyntax<?> forDecimalText() {
    return new DecimalSyntax();
  }

  /** Returns the syntax of a JSON object, whose number is the top-level member {@code name}. */
  public static NumberSyntax<?> forJsonField(String name) {
    return new JsonSyntax(name);
  }

  abstract S getInitialState();

  /** Returns the state after the literal of {@code token}. */
  abstract @Nullable S skipLiteral(S state, TokenDecoder token);

  /** Returns the state after each of the fields that {@code token} has in its block. */
  abstract @Nullable S skipField(S state, TokenDecoder token);

  /** Returns whether a field that starts in {@code state} is the value's number. */
  abstract boolean expectsNumber(S state);

  /** Returns whether a value may end in {@code state}. */
  abstract boolean isComplete(S state);

  /** The state is whether the number has been read. */
  static final class DecimalSyntax extends NumberSyntax<Boolean> {
    @Override
    Boolean getInitialState() {
      return false;
    }

    @Override
    @Nullable Boolean skipLiteral(Boolean hasNumber, TokenDecoder token) {
      return token.getLiteralLength() == 0 ? hasNumber : null;
    }

    @Override
    @Nullable Boolean skipField(Boolean hasNumber, TokenDecoder token) {
      return (!hasNumber && token.getType() == FieldType.DECIMAL) ? Boolean.TRUE : null;
    }

    @Override
    boolean expectsNumber(Boolean hasNumber) {
      return !hasNumber;
    }

    @Override
    boolean isComplete(Boolean hasNumber) {
      return hasNumber;
    }
  }
}
