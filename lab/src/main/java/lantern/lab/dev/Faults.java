package lantern.lab.dev;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import lantern.base.cluster.Region;
import lantern.lab.dev.wan.Conditions;

/** The orders that a running dev cluster takes, in the same words over HTTP and in a shell. */
final class Faults {
  static final String HELP =
      """
        cut REGION [REGION]          Silently cut a link, or all of a region's
        delay REGION [REGION] MS     Set the one-way delay
        cap REGION [REGION] MBIT     Cap each direction in Mbit/s; 0 for no cap
        queue REGION [REGION] MS     Set how much waits at the cap; 0 polices
        loss REGION [REGION] PCT     Lose this percentage of packets
        reorder REGION [REGION] PCT  Hold this percentage back by 10 ms
        jitter REGION [REGION] MS    Delay packets by up to this much more
        egress REGION MBIT           Cap all that a region sends
        rival FROM TO                Start a download that competes like TCP
        heal [REGION [REGION]]       Undo all of those
        uncut REGION [REGION]        Undo only a cut
        kill WHO                     SIGKILL a replica, a gateway, or a region's replicas
        stop WHO                     SIGTERM, so that it drains
        pause WHO, resume WHO        SIGSTOP and SIGCONT
        wipe WHO                     Kill it and empty its disk
        start WHO                    Start it again
      """;

  private final DevCluster cluster;

  Faults(DevCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns once the order has taken effect; a started replica may not be ready yet. */
  void obey(String verb, List<String> words) {
    var wan = cluster.wan();
    switch (verb) {
      case "heal" -> heal(words);
      case "cut" -> eachLink(words, 1, wan::cut);
      case "uncut" -> eachLink(words, 1, (a, b) -> wan.change(a, b, Conditions::withoutCut));
      case "delay" -> set(words, (now, ms) -> now.withDelay(Conditions.millis(ms)));
      case "cap" -> set(words, Conditions::withCap);
      case "queue" -> set(words, (now, ms) -> now.withQueue(Conditions.millis(ms)));
      case "loss" -> set(words, Conditions::withLoss);
      case "reorder" -> set(words, Conditions::withReordering);
      case "jitter" -> set(words, (now, ms) -> now.withJitter(Conditions.millis(ms)));
      case "egress" -> {
        if (words.size() != 2) throw new DevException("name one region, and a rate");
        wan.capEgress(cluster.region(words.getFirst()), amount(words));
      }
      case "rival" -> {
        if (words.size() != 2 || words.getFirst().equals(words.getLast()))
          throw new DevException("name two different regions");
        wan.addRival(cluster.region(words.getFirst()), cluster.region(words.getLast()));
      }
      case "kill" -> eachReplica(words, ReplicaProcess::kill);
      case "stop" -> eachReplica(words, replica -> replica.stop().join());
      case "pause" -> eachReplica(words, ReplicaProcess::pause);
      case "resume" -> eachReplica(words, ReplicaProcess::resume);
      case "wipe" -> eachReplica(words, ReplicaProcess::wipe);
      case "start" -> eachReplica(words, ReplicaProcess::start);
      default ->
          throw new DevException(
              "there is no order '" + verb + "'. The orders are:\n" + HELP.stripTrailing());
    }
  }

  private void heal(List<String> names) {
    eachLink(names, 0, cluster.wan()::heal);
    for (var region : cluster.regions()) {
      if (names.isEmpty() || names.equals(List.of(region.name())))
        cluster.wan().capEgress(region, 0);
    }
  }

  private void set(List<String> words, BiFunction<Conditions, Double, Conditions> change) {
    double amount = amount(words);
    eachLink(
        allButLast(words),
        1,
        (a, b) -> cluster.wan().change(a, b, now -> change.apply(now, amount)));
  }

  private void eachLink(List<String> names, int atLeast, BiConsumer<Region, Region> action) {
    if (names.size() < atLeast
        || names.size() > 2
        || names.stream().distinct().count() < names.size())
      throw new DevException("name one region, or two different ones");
    var ends = names.stream().map(cluster::region).toList();
    for (var link : cluster.links()) {
      if (link.containsAll(ends)) action.accept(link.getFirst(), link.getLast());
    }
  }

  private void eachReplica(List<String> names, Consumer<ReplicaProcess> action) {
    if (names.size() != 1) throw new DevException("name one replica, or one region");
    var ofRegion = cluster.replicas(new Region(names.getFirst()));
    (ofRegion.isEmpty() ? List.of(cluster.replica(names.getFirst())) : ofRegion).forEach(action);
  }

  private static double amount(List<String> words) {
    if (words.isEmpty() || !words.getLast().matches("-?\\d{0,9}\\.?\\d{1,9}"))
      throw new DevException("end with a plain number, such as 20 or 0.5");
    return Double.parseDouble(words.getLast());
  }

  private static List<String> allButLast(List<String> words) {
    return words.subList(0, words.size() - 1);
  }
}
