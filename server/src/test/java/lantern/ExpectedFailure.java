package lantern;

import java.lang.reflect.Method;
import java.util.Optional;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Runs a test that is marked {@link KnownBug} or {@link OutsideFaultModel}. Maven leaves those out
 * unless it is given {@code -DknownBugs}. With {@code -DknownBugs=fail} the mark is ignored.
 * Otherwise the test is reported as a skip, with how it failed.
 *
 * <p>A marked test that passes is reported as a skip too, and never fails the run: any change to
 * the code shifts a simulated world's timing, so a pass does not prove that the bug is gone.
 */
public final class ExpectedFailure implements InvocationInterceptor {
  public static Optional<String> markOf(Method test) {
    return Optional.ofNullable(test.getAnnotation(KnownBug.class))
        .map(bug -> "known bug " + bug.value())
        .or(
            () ->
                Optional.ofNullable(test.getAnnotation(OutsideFaultModel.class))
                    .map(fault -> "outside the fault model " + fault.value()));
  }

  @Override
  public void interceptTestMethod(
      Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
      throws Throwable {
    if ("fail".equals(System.getProperty("knownBugs"))) {
      test.proceed();
      return;
    }
    String mark = markOf(call.getExecutable()).orElseThrow();
    try {
      test.proceed();
    } catch (Exception | AssertionError failure) {
      throw new TestAbortedException(mark + ": " + failure.getMessage(), failure);
    }
    throw new TestAbortedException(mark + " did not show: is it fixed?");
  }
}
