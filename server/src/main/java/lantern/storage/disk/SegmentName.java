package lantern.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import lantern.base.cluster.LaneId;
import lantern.base.cluster.Region;

/**
 * Names a segment's files, as in {@code lisbon.3.1.4097.log}.
 *
 * @param generation rises whenever the lane drops all its entries, so old files never pass for new
 */
record SegmentName(String lane, long generation, long firstPosition) {
  private static final Pattern FILE =
      Pattern.compile("(.+)\\.([0-9]{1,18})\\.([1-9][0-9]{0,17})\\.(log|map)");

  static String of(LaneId lane) {
    return URLEncoder.encode(lane.home().name(), UTF_8) + "." + lane.number();
  }

  static Optional<SegmentName> parse(String file) {
    var parts = FILE.matcher(file);
    if (!parts.matches()) return Optional.empty();
    return Optional.of(
        new SegmentName(
            parts.group(1), Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3))));
  }

  Region home() {
    return new Region(URLDecoder.decode(lane.replaceFirst("\\.[0-9]+$", ""), UTF_8));
  }

  String logFile() {
    return lane + "." + generation + "." + firstPosition + ".log";
  }

  String mapFile() {
    return lane + "." + generation + "." + firstPosition + ".map";
  }

  /** The homes of which these files include a segment. */
  static List<Region> homesIn(Collection<String> files) {
    return files.stream()
        .flatMap(it -> parse(it).stream())
        .map(SegmentName::home)
        .distinct()
        .toList();
  }
}
