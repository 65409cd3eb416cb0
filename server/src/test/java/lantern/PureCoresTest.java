package lantern;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.lang.syntax.elements.ClassesShould;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The simulator can replay a run from its seed only while the protocol cores touch no socket, file,
 * clock or thread. A package is a core unless it is listed here as an edge, and a class from
 * outside Lantern is forbidden unless it is listed as harmless. A core may be handed an {@code
 * Executor}, which the simulator runs in place.
 */
class PureCoresTest {
  private static final String[] EDGES =
      Stream.of(
              "base.access",
              "base.config",
              "client",
              "edge.port",
              "node.admin",
              "node.cli",
              "node.net",
              "node.server",
              "storage")
          .map(name -> "lantern." + name + "..")
          .toArray(String[]::new);

  private static final Pattern HARMLESS_CLASS =
      anyOf(
          "lantern\\..*",
          "java\\.lang\\.(Object|Record|Enum|Class|String.*|Char.*|Boolean|Byte|Short|Integer|Long)",
          "java\\.lang\\.(Double|Math|Comparable|Iterable|Runnable|AutoCloseable|ThreadLocal)",
          "java\\.lang\\.(System|System\\$Logger.*|Throwable|FunctionalInterface)",
          "java\\..*(Exception|Error)",
          "java\\.nio\\.(ByteBuffer|ByteOrder|charset\\..*)",
          "java\\.security\\.MessageDigest",
          "javax\\.crypto\\.(Mac|spec\\.SecretKeySpec)",
          "java\\.util\\.Base64.*",
          "java\\.time\\.(Duration|Instant)",
          "java\\.util\\.\\w*(List|Set|Map|Map\\$Entry|Queue|Deque|Collection|Iterator)",
          "java\\.util\\.(Arrays|BitSet|Collections|Comparator|Objects|Optional\\w*|zip\\.CRC32C)",
          "java\\.util\\.(function\\..*|stream\\..*|random\\.RandomGenerator|SplittableRandom)",
          "java\\.util\\.concurrent\\.(CompletableFuture|ConcurrentLinkedQueue|Executor|TimeUnit)",
          "java\\.util\\.concurrent\\.atomic\\..*",
          "java\\.util\\.concurrent\\.CopyOnWriteArrayList",
          "com\\.github\\.luben\\.zstd\\.Zstd(\\w+Ctx|Dict\\w+)?",
          "it\\.unimi\\.dsi\\.fastutil\\.(objects\\.Object2ObjectOpenHashMap|ints\\.Int(Array)?List)",
          "org\\.jspecify\\..*");

  /** The ways in which harmless classes still read the machine, wait, or start threads. */
  private static final Pattern UNREPEATABLE_MEMBER =
      anyOf(
          "java\\.lang\\.System\\.(?!arraycopy|getLogger).*",
          "java\\.lang\\.(Math\\.random|Integer\\.getInteger|Long\\.getLong|Boolean\\.getBoolean).*",
          "java\\.time\\.Instant\\.now.*",
          "java\\.lang\\.Class\\.(forName|getResource).*",
          "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)\\(.*",
          "java\\.util\\.SplittableRandom\\.<init>\\(\\)",
          "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
          "java\\.util\\.concurrent\\.TimeUnit\\.(sleep|timed).*",
          "java\\.util\\.concurrent\\.CompletableFuture\\.(get\\(|join|delayed|\\w+Timeout).*",
          "java\\.util\\..*\\.(parallel\\w*|\\w+Async)\\((?!.*Executor).*",
          ".*\\.wait\\((long(, int)?)?\\)");

  private static final ArchRule USE_ONLY_HARMLESS_CLASSES =
      noCoreShould()
          .dependOnClassesThat(
              describe(
                  "are not listed as harmless",
                  (JavaClass used) -> !isHarmless(used.getBaseComponentType())));

  private static final ArchRule DO_ONLY_WHAT_REPEATS =
      noCoreShould()
          .accessTargetWhere(
              describe(
                  "the result differs from run to run",
                  (JavaAccess<?> call) ->
                      UNREPEATABLE_MEMBER.matcher(call.getTarget().getFullName()).matches()));

  private static final JavaClasses SOURCE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("lantern");

  @Test
  void coresKnowNothingOfTheEdges() {
    noCoreShould().dependOnClassesThat(resideInAnyPackage(EDGES)).check(SOURCE);
  }

  @Test
  void coresUseNoSocketFileOrThread() {
    USE_ONLY_HARMLESS_CLASSES.check(SOURCE);
  }

  @Test
  void coresAreGivenTheTimeAndTheirRandomness() {
    DO_ONLY_WHAT_REPEATS.check(SOURCE);
  }

  @Test
  void theRulesCatchEachWayOut() {
    var impure = new ClassFileImporter().importClasses(WaysOut.class);
    String findings =
        USE_ONLY_HARMLESS_CLASSES.evaluate(impure).getFailureReport().toString()
            + DO_ONLY_WHAT_REPEATS.evaluate(impure).getFailureReport();
    var missed =
        Arrays.stream(WaysOut.class.getDeclaredMethods())
            .filter(method -> !findings.contains("WaysOut." + method.getName() + "("));
    assertEquals(List.of(), missed.toList());
  }

  private static boolean isHarmless(JavaClass used) {
    return used.isPrimitive() || HARMLESS_CLASS.matcher(used.getName()).matches();
  }

  private static ClassesShould noCoreShould() {
    return noClasses().that().resideOutsideOfPackages(EDGES).should();
  }

  private static Pattern anyOf(String... patterns) {
    return Pattern.compile(String.join("|", patterns));
  }

  /** Never run. */
  static final class WaysOut {
    LongSupplier clock() {
      return System::nanoTime;
    }

    Object calendar() {
      return Calendar.getInstance();
    }

    Object file() throws IOException {
      return new PrintWriter("file", UTF_8);
    }

    Object thread() {
      return Thread.ofVirtual();
    }

    Object pool(Runnable work) {
      return CompletableFuture.runAsync(work);
    }

    Object timer() {
      return CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);
    }

    void sleep() throws InterruptedException {
      TimeUnit.SECONDS.sleep(1);
    }

    void block(Semaphore permits) {
      permits.acquireUninterruptibly();
    }

    Object machine() {
      return Runtime.getRuntime();
    }

    Object environment() {
      return System.getenv("HOME");
    }

    Object dice() {
      return RandomGenerator.getDefault();
    }

    Object unseededDice() {
      return new SplittableRandom();
    }

    void shuffle(List<?> items) {
      Collections.shuffle(items);
    }
  }
}
