package lantern.lab.bench.machines;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** What {@code bench/machines/sample} recorded on one host, whose folder gives it its name. */
record HostSamples(String name, List<Sample> samples) {
  static final String PROCESS = "process";
  static final String BUSY = "busy";
  static final String STOLEN = "stolen";
  static final String KERNEL = "kernel";
  static final String QUEUED = "queued";
  static final String DISK = "disk";
  static final String SENT = "sent";
  static final String RECEIVED = "received";
  static final String RESENT = "resent";
  static final String THREAD = "thread ";
  private static final String MEMORY = "memory";
  private static final double TICKS_A_SECOND = 100;

  /** The counts of the {@code seconds} that ended at {@code time}. */
  record Sample(double time, double seconds, Map<String, Double> counts) {}

  static HostSamples read(Path file) throws IOException {
    var samples = new ArrayList<Sample>();
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw) {
      String text = new String(in.readAllBytes(), UTF_8);
      // A host that is still running may have written half of its last line.
      for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
        samples.add(parse(line));
      }
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      throw new IOException(file + " is not a file of samples: " + e.getMessage(), e);
    }
    return new HostSamples(file.getName(file.getNameCount() - 2).toString(), samples);
  }

  private static Sample parse(String line) {
    String[] fields = line.split("\t", -1);
    var counts = new HashMap<String, Double>();
    for (int i = 2; i < fields.length; i++) {
      int equals = fields[i].lastIndexOf('=');
      // Numbered threads of one kind count together.
      String key = fields[i].substring(0, equals).replaceAll("[-# \\d]+$", "");
      counts.merge(key, Double.parseDouble(fields[i].substring(equals + 1)), Double::sum);
    }
    return new Sample(Double.parseDouble(fields[0]), Double.parseDouble(fields[1]), counts);
  }

  boolean ranLantern() {
    return samples.stream().anyMatch(sample -> sample.counts().containsKey(PROCESS));
  }

  /** Samples are taken just after whole seconds. */
  HostSamples between(long fromSecond, long toSecond) {
    return only(
        samples.stream().filter(it -> it.time() > fromSecond + 0.5 && it.time() <= toSecond + 0.5));
  }

  /** Empty if Lantern was down for most of the time, so that the dead lower no median. */
  HostSamples whileRunning() {
    var running = only(samples.stream().filter(it -> it.counts().containsKey(PROCESS)));
    return 2 * running.samples.size() > samples.size() ? running : only(Stream.empty());
  }

  /** NaN if there is no sample. */
  double cores(String key) {
    return perSecond(key) / TICKS_A_SECOND;
  }

  double perSecond(String key) {
    double sum = samples.stream().mapToDouble(it -> it.counts().getOrDefault(key, 0.0)).sum();
    return sum / samples.stream().mapToDouble(Sample::seconds).sum();
  }

  double mostMemoryMib() {
    return samples.stream()
        .mapToDouble(it -> it.counts().getOrDefault(MEMORY, 0.0) / 1024)
        .max()
        .orElse(Double.NaN);
  }

  Stream<String> threads() {
    return samples.stream()
        .flatMap(sample -> sample.counts().keySet().stream())
        .filter(key -> key.startsWith(THREAD));
  }

  private HostSamples only(Stream<Sample> some) {
    return new HostSamples(name, some.toList());
  }
}
