package lantern;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/** Marks a {@code @Test} that shows an open bug, and so is an {@link ExpectedFailure}. */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("known-bugs")
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's name, as in docs/known-issues.md. */
  String value();
}
