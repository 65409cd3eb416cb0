package lantern.lab.bench;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import lantern.lab.bench.load.ClientCredentials;
import lantern.lab.bench.load.Crew;
import lantern.lab.bench.load.ReadinessBalancer;
import lantern.lab.bench.report.Measurements;
import lantern.lab.bench.workload.Workload.Phase;
import org.jspecify.annotations.Nullable;

/** One generator process: it runs its share of the clients, and reports to the leader. */
final class LoadProcess {
  private static final int DIAL_TRIES = 240;
  private static final int PINGS_BEFORE_STARTING = 20;

  private final NoteChannel channel;
  private final String machine;
  private final ClientCredentials credentials;
  private final SharedClock clock = new SharedClock();
  private final ReadinessBalancer balancer = new ReadinessBalancer();
  private final OwnTallies own = new OwnTallies();
  private List<Phase> phases = List.of();
  private List<Crew> crews = List.of();

  private LoadProcess(NoteChannel channel, String machine, ClientCredentials credentials) {
    this.channel = channel;
    this.machine = machine;
    this.credentials = credentials;
  }

  /** Returns when the run is over. With no name, the host goes by its address. */
  static void work(
      InetSocketAddress leader,
      @Nullable String name,
      List<String> regions,
      ClientCredentials credentials)
      throws IOException, InterruptedException {
    Socket socket = dial(leader);
    try (var channel = new NoteChannel(socket)) {
      String machine = Objects.requireNonNullElse(name, socket.getLocalAddress().getHostAddress());
      new LoadProcess(channel, machine, credentials).serve(regions);
    }
  }

  private static Socket dial(InetSocketAddress leader) throws IOException, InterruptedException {
    for (int tries = 1; ; tries++) {
      try {
        return new Socket(leader.getHostString(), leader.getPort());
      } catch (ConnectException notYet) {
        if (tries == DIAL_TRIES) throw notYet;
        Thread.sleep(Duration.ofMillis(500));
      }
    }
  }

  private void serve(List<String> regions) throws IOException {
    try (var pinger = Executors.newSingleThreadScheduledExecutor()) {
      var pinging = pinger.scheduleAtFixedRate(this::ping, 0, 50, TimeUnit.MILLISECONDS);
      for (int pongs = 0; pongs < PINGS_BEFORE_STARTING; pongs++) obey(channel.receive());
      pinging.cancel(false);
      pinger.scheduleAtFixedRate(this::ping, 0, 500, TimeUnit.MILLISECONDS);
      channel.send(new Note.Hello(regions));
      for (Note note = channel.receive(); !(note instanceof Note.Bye); note = channel.receive()) {
        obey(note);
      }
    } finally {
      crews.forEach(Crew::close);
      balancer.close();
    }
    var belated = new HashMap<Long, Measurements>();
    for (Crew crew : crews) {
      crew.belated().forEach((second, part) -> belated.merge(second, part, Measurements::add));
    }
    belated.forEach(this::handIn);
    channel.send(() -> new Note.Own(machine, own.pack()));
    channel.send(new Note.Bye());
    // A pong that met a closed socket would reset it, and discard the tallies still to be sent.
    channel.awaitClose();
  }

  /** Packing takes a while, so it is kept off the crews' threads. */
  private void handIn(long second, Measurements measurements) {
    channel.send(
        () -> {
          var note = new Note.Second(second, measurements.pack());
          own.add(second, measurements);
          return note;
        });
  }

  private void secondEnded(long second, Measurements measurements) {
    own.chargeTo(second);
    handIn(second, measurements);
  }

  private void ping() {
    channel.send(new Note.Ping(clock.localMicros()));
  }

  private void obey(Note note) throws IOException {
    switch (note) {
      case Note.Pong pong -> clock.adjust(pong, clock.localMicros());
      case Note.Assign assign -> hire(assign);
      case Note.Start start -> {
        own.start(TimeUnit.MICROSECONDS.toSeconds(start.atMicros()), phases);
        crews.forEach(crew -> crew.startAt(start.atMicros()));
      }
      case Note.Stop _ -> {
        own.stop(TimeUnit.MICROSECONDS.toSeconds(clock.getAsLong()));
        crews.forEach(Crew::stop);
        channel.send(new Note.Acknowledged(crews.getFirst().marks()));
      }
      case Note.Count _ ->
          channel.send(new Note.Held(crews.stream().skip(1).map(Crew::marks).toList()));
      case Note.Explain(var heads) ->
          channel.send(
              new Note.Explained(crews.stream().flatMap(it -> it.behind(heads).stream()).toList()));
      default -> throw new IOException("the leader sent " + note.getClass().getSimpleName());
    }
  }

  private void hire(Note.Assign assign) {
    phases = assign.plan().workload().schedule();
    crews =
        Crew.hire(
            new Crew.Setting(
                assign.plan(),
                assign.shares(),
                credentials,
                balancer,
                machine,
                clock,
                this::secondEnded,
                this::giveUp));
    // One after another: threads that first use Netty's HTTP classes together can deadlock.
    CompletableFuture<Boolean> connected = CompletableFuture.completedFuture(true);
    for (Crew crew : crews) connected = connected.thenCompose(_ -> crew.connect());
    connected.thenRun(() -> channel.send(new Note.Ready(clock.describe(machine))));
  }

  private void giveUp(Throwable cause) {
    System.getLogger(LoadProcess.class.getName())
        .log(System.Logger.Level.ERROR, "crew failed", cause);
    channel.send(new Note.Failed(cause.toString()));
  }
}
