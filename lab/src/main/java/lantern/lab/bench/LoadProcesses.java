package lantern.lab.bench;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import lantern.lab.bench.report.RunTimeline;
import org.jspecify.annotations.Nullable;

/** The leader's end of its connections. Pings and tallies are dealt with as they come. */
final class LoadProcesses implements AutoCloseable {
  /** A note, and the worker that sent it. */
  record From<N extends Note>(NoteChannel worker, N note) {}

  private final ServerSocket listener = new ServerSocket();
  private final int count;
  private final LongSupplier clock;
  private final RunTimeline timeline;
  private final List<NoteChannel> channels = new CopyOnWriteArrayList<>();
  private final BlockingQueue<From<?>> answers = new LinkedBlockingQueue<>();

  LoadProcesses(InetSocketAddress bind, int count, LongSupplier clock, RunTimeline timeline)
      throws IOException {
    this.count = count;
    this.clock = clock;
    this.timeline = timeline;
    listener.bind(bind, count);
    Thread.ofPlatform().daemon().name("bench-accept").start(this::accept);
  }

  int port() {
    return listener.getLocalPort();
  }

  void tell(Note note) {
    channels.forEach(channel -> channel.send(note));
  }

  /** Null if no worker has said anything within the time. */
  <N extends Note> @Nullable From<N> poll(Class<N> type, Duration patience)
      throws IOException, InterruptedException {
    From<?> answer = answers.poll(patience.toMillis(), TimeUnit.MILLISECONDS);
    if (answer == null) return null;
    if (!type.isInstance(answer.note())) {
      throw new IOException(
          "the run has no verdict, since a load process on %s failed: %s"
              .formatted(
                  answer.worker().otherHost(),
                  answer.note() instanceof Note.Failed(String cause)
                      ? cause
                      : "it spoke out of turn"));
    }
    return new From<>(answer.worker(), type.cast(answer.note()));
  }

  /** One note from each worker. */
  <N extends Note> List<From<N>> collect(Class<N> type, Duration patience)
      throws IOException, InterruptedException {
    var all = new ArrayList<From<N>>();
    while (all.size() < count) {
      From<N> next = poll(type, patience);
      if (next == null) {
        throw new IOException(
            "only %d of %d processes said %s".formatted(all.size(), count, type.getSimpleName()));
      }
      all.add(next);
    }
    return all;
  }

  private void accept() {
    try (listener) {
      while (channels.size() < count) {
        var channel = new NoteChannel(listener.accept());
        channels.add(channel);
        Thread.ofPlatform().daemon().name("bench-listen").start(() -> listen(channel));
      }
    } catch (IOException closed) {
      // The run was given up before all had joined, and collect() has said so.
    }
  }

  /** Ends with the worker's own {@link Note.Bye}, or else with a {@link Note.Failed}. */
  private void listen(NoteChannel channel) {
    try {
      for (Note note = channel.receive(); !(note instanceof Note.Bye); note = channel.receive()) {
        switch (note) {
          case Note.Ping ping -> channel.send(new Note.Pong(ping.sentMicros(), clock.getAsLong()));
          case Note.Second second -> timeline.add(second.second(), second.tally());
          case Note.Own(var host, var phases) ->
              phases.forEach((second, tally) -> timeline.addOwn(host, second, tally));
          default -> answers.add(new From<>(channel, note));
        }
      }
      channel.close();
      answers.add(new From<>(channel, new Note.Bye()));
    } catch (IOException lost) {
      String cause = "its last tallies never came (" + lost + ")";
      answers.add(new From<>(channel, new Note.Failed(cause)));
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (NoteChannel channel : channels) channel.close();
  }
}
