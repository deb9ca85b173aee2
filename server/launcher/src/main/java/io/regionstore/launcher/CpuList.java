package io.regionstore.launcher;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

  /** Returns a CPU for each region server's event loop, or none unless more remain for the rest. */
  List<Integer> selectLoopCpus(int regionServerCount) {
    List<Integer> cpus = listCpus();
    return cpus.size() < 2 * regionServerCount + 2 ? List.of() : cpus.subList(0, regionServerCount);
  }

  /**
   * Returns the two CPUs of the server at {@code serverIndex}, or all if the machine has no {@code
   * taskset}. Linux would queue many servers on the CPU of the file server that wakes them.
   */
  CpuList selectPair(int serverIndex) {
    if (text.isEmpty() && !Files.isExecutable(Path.of("/usr/bin/taskset"))) {
      return this;
    }
    List<Integer> cpus =
        text.isEmpty() ? SystemCalls.getAffinity().stream().boxed().toList() : listCpus();
    return new CpuList(
        cpus.get(2 * serverIndex % cpus.size())
            + ","
            + cpus.get((2 * serverIndex + 1) % cpus.size()));
  }

  CpuList removeCpus(Predicate<Integer> isRemoved) {
    return new CpuList(
        listCpus().stream()
            .filter(isRemoved.negate())
            .map(String::valueOf)
            .collect(Collectors.joining(",")));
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
