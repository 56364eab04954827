package carpool.system.harness;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a class that kills, pauses, cuts off or damages part of a pool. {@code tools/test} keeps
 * some cores for these classes, and leaves their pools' JVMs the product's own options.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Tag("faults")
public @interface InjectsFaults {}
