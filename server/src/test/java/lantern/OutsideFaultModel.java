package lantern;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a {@code @Test} that shows what a fault outside the fault model does, and so is an {@link
 * ExpectedFailure}.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("outside-fault-model")
@ExtendWith(ExpectedFailure.class)
public @interface OutsideFaultModel {
  /** The fault's name, as in the manual. */
  String value();
}
