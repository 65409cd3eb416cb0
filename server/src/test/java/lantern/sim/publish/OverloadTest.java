package lantern.sim.publish;

import lantern.sim.Overload;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@link Overload} holds the promises, and throws if one breaks. */
class OverloadTest {
  @ParameterizedTest
  @CsvSource({"REPLICAS, 10, 1", "GATEWAYS, 1, 8", "ABROAD, 10, 1"})
  void aHomePastItsCapacityGoesOnStoringAndRecovers(Overload.Entry entry, int projects, int array) {
    Overload.run(new Overload.Scene(entry, 3, projects, array, 3), 1);
  }
}
