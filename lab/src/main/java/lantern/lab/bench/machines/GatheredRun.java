package lantern.lab.bench.machines;

import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import lantern.lab.bench.report.RunResult;
import lantern.lab.bench.report.RunResult.Stretch;

/**
 * One run's result, with the samples of its hosts.
 *
 * @param notes what each host wrote to {@code notes.txt}: its faults, and anything that went wrong
 */
record GatheredRun(String name, RunResult result, List<HostSamples> hosts, List<String> notes) {
  /**
   * Finds the {@code RUN/HOST} folders at any depth, so each host's results may be copied into a
   * folder of their own. A file is taken as the result of a run with no samples.
   *
   * @param unfinished takes the name of each run that has no result
   */
  static List<GatheredRun> under(Path path, List<String> unfinished) throws IOException {
    if (Files.isRegularFile(path)) {
      return List.of(new GatheredRun(path.toString(), read(path), List.of(), List.of()));
    }
    Map<String, List<Path>> byRun = new TreeMap<>();
    try (Stream<Path> files = Files.walk(path.toRealPath())) {
      for (Path file : files.filter(it -> it.endsWith("notes.txt")).toList()) {
        String run = file.getName(file.getNameCount() - 3).toString();
        byRun.computeIfAbsent(run, _ -> new ArrayList<>()).add(file);
      }
    }
    var runs = new ArrayList<GatheredRun>();
    for (var run : byRun.entrySet()) {
      List<Path> results = siblings(run.getValue(), "result.json");
      if (results.isEmpty()) unfinished.add(run.getKey());
      else runs.add(gather(run.getKey(), results.getFirst(), run.getValue()));
    }
    return runs;
  }

  private static GatheredRun gather(String name, Path result, List<Path> noteFiles)
      throws IOException {
    var hosts = new ArrayList<HostSamples>();
    for (Path file : siblings(noteFiles, "samples.txt", "samples.txt.gz")) {
      hosts.add(HostSamples.read(file));
    }
    hosts.sort(Comparator.comparing(HostSamples::name));
    var notes = new ArrayList<String>();
    for (Path file : noteFiles) notes.addAll(Files.readAllLines(file));
    return new GatheredRun(name, read(result), hosts, notes);
  }

  private static List<Path> siblings(List<Path> files, String... names) {
    return files.stream()
        .flatMap(file -> Stream.of(names).map(file::resolveSibling))
        .filter(Files::exists)
        .toList();
  }

  private static RunResult read(Path file) throws IOException {
    return new JsonMapper().readValue(file.toFile(), RunResult.class);
  }

  /** The host's samples of that phase. */
  HostSamples during(Stretch phase, HostSamples host) {
    return during(phase, phase.seconds(), host);
  }

  /** Those of its first seconds. */
  HostSamples during(Stretch phase, int seconds, HostSamples host) {
    long from = result.startEpochSecond();
    for (Stretch earlier : result.phases().subList(0, result.phases().indexOf(phase))) {
      from += earlier.seconds();
    }
    return host.between(from, from + seconds);
  }
}
