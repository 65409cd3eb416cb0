package lantern.lab.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.net.URLEncoder;
import java.util.List;
import lantern.lab.bench.load.RunPlan.Backend;

/** Nchan's WebSocket subscriber. It asks for message ids only in a workload that must resume. */
final class NchanSession extends ViewerSession {
  private static final int ID_LABEL_BYTES = "id: ".length();

  NchanSession(CheckingViewer viewer, Backend backend) {
    super(viewer, backend);
  }

  @Override
  List<ChannelHandler> codecs() {
    String path =
        viewer.subscriptions.stream()
            .map(subscription -> viewer.crew.catalog.name(subscription.topic))
            .collect(joining(",", "/sub/", ""));
    if (viewer.lastMessageId != null) {
      path +=
          "?last_event_id=" + URLEncoder.encode(viewer.lastMessageId, US_ASCII).replace("%3A", ":");
    }
    boolean resumes = viewer.crew.workload.phases().stream().anyMatch(phase -> phase.away() > 0);
    return webSocket(path, resumes ? "ws+meta.nchan" : null);
  }

  @Override
  void upgraded() {
    viewer.heard();
    viewer.confirmAll();
  }

  @Override
  void received(Object message) {
    if (!(message instanceof WebSocketFrame frame)) return;
    int length = frame.content().readableBytes();
    byte[] bytes = copy(frame.content(), length);
    int payloadAt = frame.content().bytesBefore((byte) '{');
    if (payloadAt > 0) {
      int idBytes = frame.content().bytesBefore((byte) '\n') - ID_LABEL_BYTES;
      viewer.lastMessageId = new String(bytes, ID_LABEL_BYTES, idBytes, US_ASCII);
    }
    viewer.unnumberedEvent(bytes, Math.max(0, payloadAt), length);
  }
}
