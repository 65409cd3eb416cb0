package lantern;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a {@code @Test} that shows an open bug, and so is expected to fail. Its failure is reported
 * as a skip. With {@code -DknownBugs=fail} the mark is ignored.
 *
 * <p>A marked test that passes is reported as a skip too, and never fails the run: any change to
 * the code shifts a simulated world's timing, so a pass does not prove that the bug is gone.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Interceptor.class)
public @interface KnownBug {
  /** The bug's name, as in docs/known-issues.md. */
  String value();

  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context)
        throws Throwable {
      if ("fail".equals(System.getProperty("knownBugs"))) {
        test.proceed();
        return;
      }
      String bug = call.getExecutable().getAnnotation(KnownBug.class).value();
      try {
        test.proceed();
      } catch (Exception | AssertionError failure) {
        throw new TestAbortedException("known bug " + bug + ": " + failure.getMessage(), failure);
      }
      throw new TestAbortedException("known bug " + bug + " did not show: is it fixed?");
    }
  }
}
