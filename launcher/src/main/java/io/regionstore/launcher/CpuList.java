package io.regionstore.launcher;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The CPUs that a process may run on.
 *
 * @param text a list such as {@code 0-3,8}, or empty for all CPUs
 */
record CpuList(String text) {
  /** The repetition is possessive, because a greedy one recurses once for each element. */
  private static final Pattern LIST =
      Pattern.compile("|\\d{1,4}(-\\d{1,4})?(,\\d{1,4}(-\\d{1,4})?)*+");

  private static final Pattern RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");

  CpuList {
    if (!LIST.matcher(text).matches()) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "expected a CPU list such as 0-3,8, got '" + text + "'");
    }
  }

  int countCpus() {
    return text.isEmpty() ? Runtime.getRuntime().availableProcessors() : listCpus().size();
  }

  /** Returns the words that confine the command after them to these CPUs. */
  List<String> getCommandPrefix() {
    return text.isEmpty() ? List.of() : List.of("taskset", "--cpu-list", text);
  }

  private List<Integer> listCpus() {
    return RANGE
        .matcher(text)
        .results()
        .flatMapToInt(
            range ->
                IntStream.rangeClosed(
                    Integer.parseInt(range.group(1)),
                    Integer.parseInt(Objects.requireNonNullElse(range.group(2), range.group(1)))))
        .distinct()
        .sorted()
        .boxed()
        .toList();
  }
}
