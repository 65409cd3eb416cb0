package lantern.lab.dev;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import lantern.base.cluster.Region;
import lantern.base.cluster.ReplicaId;
import org.jspecify.annotations.Nullable;

/**
 * The process of a replica or a gateway, and the machine that it stands for. Safe on any thread.
 */
public final class ReplicaProcess {
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(10);

  /**
   * Runs its arguments beside a watcher, which kills them when standard input closes. The kernel
   * closes it however this process ends, and the watcher also reaches a paused replica.
   */
  private static final String TETHERED =
      "exec 3<&0; (trap '' HUP TERM; read _ <&3; kill -9 $$) 2>/dev/null & exec \"$@\" 3<&-";

  /** Many processes share one machine. The launcher chooses the collector. */
  private static final String LAUNCHER_OPTIONS =
      "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1";

  public enum State {
    RUNNING,
    PAUSED,
    DOWN,
    /** It ended without being asked to. */
    CRASHED
  }

  /** A gateway has no peer port. */
  record Addresses(int clientPort, OptionalInt peerPort, int adminPort) {}

  private final ReplicaId id;
  private final Region region;
  private final Addresses addresses;
  private final DevLayout plan;
  private volatile Path configFile;
  private volatile @Nullable Process process;
  private volatile @Nullable Path launcher;
  private volatile State wanted = State.DOWN;

  ReplicaProcess(ReplicaId id, Region region, Addresses addresses, DevLayout plan) {
    this.id = id;
    this.region = region;
    this.addresses = addresses;
    this.plan = plan;
    this.configFile = plan.configFile(region);
  }

  public ReplicaId id() {
    return id;
  }

  public Region region() {
    return region;
  }

  public boolean isGateway() {
    return addresses.peerPort.isEmpty();
  }

  Addresses addresses() {
    return addresses;
  }

  public URI clientUrl() {
    var scheme = "none".equals(plan.settings().get("client_tls")) ? "http://" : "https://";
    return URI.create(scheme + Ports.HOST + ":" + addresses.clientPort);
  }

  public URI adminUrl() {
    return URI.create("http://" + Ports.HOST + ":" + addresses.adminPort);
  }

  public Path log() {
    return plan.folder().resolve("logs").resolve(id + ".log");
  }

  public Path data() {
    return plan.folder().resolve("data").resolve(id.name());
  }

  public State state() {
    return wanted == State.DOWN || isAlive() ? wanted : State.CRASHED;
  }

  /** From its next start it runs this {@code lantern} script, which may be another release's. */
  public ReplicaProcess runWith(Path script) {
    launcher = script;
    return this;
  }

  /** From its next start it reads the file that this returns, and not its region's. */
  Path takeOwnConfigFile() {
    return configFile = plan.folder().resolve(id + ".yaml");
  }

  /** Starts it unless it runs, and does not wait until it is ready. */
  public synchronized void start() {
    if (wanted == State.DOWN && process instanceof Process stopping) stopping.onExit().join();
    if (isAlive()) return;
    var command = new ArrayList<>(List.of("/bin/sh", "-c", TETHERED, "sh"));
    String verb = isGateway() ? "gateway" : "serve";
    command.addAll(
        launcher instanceof Path script
            ? List.of(script.toString(), verb)
            : plan.jvm().command(verb));
    command.addAll(List.of("--config", configFile.toString()));
    if (isGateway()) {
      command.addAll(List.of("--region", region.name(), "--client", clientUrl().getAuthority()));
      command.addAll(List.of("--admin", adminUrl().getAuthority()));
    } else {
      command.addAll(List.of("--replica", id.name(), "--data", data().toString()));
    }
    try {
      Files.createDirectories(log().getParent());
      if (!isGateway()) Files.createDirectories(data());
      var builder = new ProcessBuilder(command);
      Path rollbackGuards = Files.createDirectories(plan.folder().resolve("odometers"));
      builder.environment().put("CACHE_DIRECTORY", rollbackGuards.toString());
      builder.environment().put("LANTERN_FORM", "1");
      builder.environment().put("JAVA_OPTS", LAUNCHER_OPTIONS);
      process =
          builder
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
              .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    wanted = State.RUNNING;
  }

  /** SIGKILL. */
  public synchronized void kill() {
    wanted = State.DOWN;
    if (process instanceof Process running) running.destroyForcibly().onExit().join();
  }

  /** SIGTERM, so that it drains, and SIGKILL if that takes too long. Gives the exit code. */
  public synchronized CompletableFuture<Integer> stop() {
    if (!(process instanceof Process running)) return CompletableFuture.completedFuture(0);
    resume();
    wanted = State.DOWN;
    running.toHandle().destroy(); // Process.destroy would also close standard input.
    CompletableFuture.delayedExecutor(STOP_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .execute(running::destroyForcibly);
    return running.onExit().thenApply(Process::exitValue);
  }

  /** SIGSTOP. */
  public synchronized void pause() {
    if (state() == State.RUNNING) signal("STOP", State.PAUSED);
  }

  public synchronized void resume() {
    if (state() == State.PAUSED) signal("CONT", State.RUNNING);
  }

  /** Kills it and empties its disk. */
  public synchronized void wipe() {
    kill();
    deleteTree(data());
  }

  @Override
  public String toString() {
    return id.name();
  }

  static void deleteTree(Path root) {
    if (!Files.exists(root)) return;
    try (var paths = Files.walk(root)) {
      for (var path : paths.sorted(Comparator.reverseOrder()).toList()) Files.delete(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isAlive() {
    return process instanceof Process started && started.isAlive();
  }

  private void signal(String name, State result) {
    if (!(process instanceof Process running)) return;
    try {
      new ProcessBuilder("/bin/sh", "-c", "kill -" + name + " " + running.pid())
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    wanted = result;
  }
}
