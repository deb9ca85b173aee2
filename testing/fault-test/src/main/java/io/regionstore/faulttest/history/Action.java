package io.regionstore.faulttest.history;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operation on one row with its result, and its sequential specification. A result is null if
 * the operation failed. Values, amounts and suffixes are unique within a history.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Action {
  /** Returns the row after this action, or null if its result is impossible on {@code state}. */
  @Nullable RowState applyTo(RowState state);

  record Read(RowState result) implements Action {
    @Override
    public @Nullable RowState applyTo(RowState state) {
      return result.equals(state) ? state : null;
    }
  }

  /** Writes three columns in two families. */
  record Put(long value) implements Action {
    @Override
    public RowState applyTo(RowState state) {
      return state.applyPut(value);
    }
  }

  record DeleteRow() implements Action {
    @Override
    public RowState applyTo(RowState state) {
      return RowState.ABSENT;
    }
  }

  /** Deletes the family of the versions and the column of the text. */
  record DeleteColumns() implements Action {
    @Override
    public RowState applyTo(RowState state) {
      return new RowState(state.value(), List.of(), state.counter(), "");
    }
  }

  record CheckAndPut(
      long expectedValue, long value, @JsonSetter(nulls = Nulls.SET) @Nullable Boolean result)
      implements Action {
    @Override
    public @Nullable RowState applyTo(RowState state) {
      boolean isMatch = state.value() == expectedValue;
      if (result != null && result != isMatch) {
        return null;
      }
      return isMatch ? state.applyPut(value) : state;
    }
  }

  record Increment(long amount, @JsonSetter(nulls = Nulls.SET) @Nullable Long result)
      implements Action {
    @Override
    public @Nullable RowState applyTo(RowState state) {
      long sum = state.counter() + amount;
      return result == null || result == sum
          ? new RowState(state.value(), state.versions(), sum, state.text())
          : null;
    }
  }

  record Append(String suffix, @JsonSetter(nulls = Nulls.SET) @Nullable String result)
      implements Action {
    @Override
    public @Nullable RowState applyTo(RowState state) {
      String text = state.text() + suffix;
      return result == null || result.equals(text)
          ? new RowState(state.value(), state.versions(), state.counter(), text)
          : null;
    }
  }
}
