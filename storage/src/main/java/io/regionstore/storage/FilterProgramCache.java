package io.regionstore.storage;

import io.regionstore.protocol.FilterExpression;
import java.util.LinkedHashMap;

/** The most recently used compiled filters. It is confined to the event loop. */
final class FilterProgramCache {
  private static final int MAX_PROGRAM_COUNT = 32;

  private final LinkedHashMap<FilterExpression, FilterProgram> programs =
      new LinkedHashMap<>(MAX_PROGRAM_COUNT, 1, /* accessOrder= */ true);

  /** Throws {@code INVALID_ARGUMENT} if {@code expression} is invalid. */
  FilterProgram getOrCompile(FilterExpression expression) {
    FilterProgram program = programs.computeIfAbsent(expression, FilterProgram::new);
    if (programs.size() > MAX_PROGRAM_COUNT) {
      programs.pollFirstEntry();
    }
    return program;
  }
}
