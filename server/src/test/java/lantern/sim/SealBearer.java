package lantern.sim;

import java.util.List;
import java.util.function.UnaryOperator;
import lantern.base.cluster.Region;
import lantern.base.seal.Seal;
import lantern.base.seal.SealedEntry;

/** A publisher's part in seals: it holds one home's, and shows it wherever it calls. */
public final class SealBearer {
  /** Null until it has been given one. */
  public Seal seal;

  /** Its token's user, or null if auth is off. */
  public String user;

  private final World world;
  private final Region home;
  private int exchanges;

  public SealBearer(World world, Region home) {
    this.world = world;
    this.home = home;
  }

  /** One request. */
  public void show(Host host) {
    var process = host.running();
    if (process == null) return;
    process.input(
        () -> {
          var desk = process.seals();
          var shown = desk.read(seal == null ? home.name() : seal.text()).getFirst();
          desk.exchange(shown, user).ifPresent(this::take);
        });
  }

  /** Calls there until it has been given a seal. */
  public SealBearer exchangeAt(Host host) {
    int before = exchanges;
    world.runUntil(
        "every seal is exchanged",
        () -> {
          show(host);
          return exchanges > before;
        });
    return this;
  }

  /** Shows its seal with other entries under the same signature, and keeps no answer. */
  public void forge(Host host, UnaryOperator<SealedEntry> change) {
    if (seal == null || !(host.running() instanceof Program process)) return;
    List<SealedEntry> entries = seal.entries().stream().map(change).toList();
    var forged = Seal.of(home, entries, seal.signature());
    process.input(() -> process.seals().of(home).exchange(forged, null));
    world.count("seals forged");
  }

  private void take(Seal given) {
    world.sealJudge.replaced(seal, given);
    seal = given;
    exchanges++;
  }
}
