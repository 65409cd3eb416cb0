package lantern.lab.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import java.net.URLEncoder;
import lantern.lab.bench.load.RunPlan.Backend;
import lantern.lab.bench.wire.HttpTransport;
import lantern.lab.bench.wire.Splitter;
import lantern.lab.bench.wire.WebSocketTransport;

/** Nchan's WebSocket subscriber. It asks for message ids only in a workload that must resume. */
final class NchanSession extends ViewerSession {
  private static final int ID_LABEL_BYTES = "id: ".length();

  private final WebSocketTransport socket;

  NchanSession(CheckingViewer viewer, Backend backend) {
    super(viewer, backend);
    boolean resumes = viewer.crew.workload.phases().stream().anyMatch(phase -> phase.away() > 0);
    socket = new WebSocketTransport(this, resumes ? "ws+meta.nchan" : null);
  }

  @Override
  HttpTransport transport() {
    return socket;
  }

  @Override
  String path() {
    String path =
        viewer.subscriptions.stream()
            .map(subscription -> viewer.crew.catalog.name(subscription.topic))
            .collect(joining(",", "/sub/", ""));
    if (viewer.lastMessageId != null) {
      path +=
          "?last_event_id=" + URLEncoder.encode(viewer.lastMessageId, US_ASCII).replace("%3A", ":");
    }
    return path;
  }

  @Override
  void upgraded() {
    viewer.heard();
    viewer.confirmAll();
  }

  @Override
  void received(byte[] bytes, int from, int to) {
    int payloadAt = Splitter.indexOf('{', bytes, from, to);
    if (payloadAt > from) {
      int idAt = from + ID_LABEL_BYTES;
      int idEnd = Splitter.indexOf('\n', bytes, from, to);
      viewer.lastMessageId = new String(bytes, idAt, idEnd - idAt, US_ASCII);
    }
    viewer.unnumberedEvent(bytes, Math.max(from, payloadAt), to);
  }
}
