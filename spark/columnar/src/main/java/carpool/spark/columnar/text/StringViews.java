package carpool.spark.columnar.text;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * Makes strings that are views of a buffer, without running {@code UTF8String}'s constructor. That
 * one stores four volatile fields, and so costs a memory fence for each value that a task reads.
 * {@code StringViewsTest} fails if a version of Spark gives the class another field.
 */
public final class StringViews {
  private static final VarHandle BASE = field("base");
  private static final VarHandle OFFSET = field("offset");
  private static final VarHandle NUM_BYTES = field("numBytes");
  private static final VarHandle NUM_CHARS = field("numChars");
  private static final VarHandle NUM_BYTES_VALID = field("numBytesValid");
  private static final VarHandle IS_VALID = field("isValid");
  private static final VarHandle IS_FULL_ASCII = field("isFullAscii");
  private static final Object VALIDITY_UNKNOWN = IS_VALID.get(UTF8String.fromBytes(new byte[1]));
  private static final Object ASCII_UNKNOWN = IS_FULL_ASCII.get(UTF8String.fromBytes(new byte[1]));
  private static final MethodHandle ALLOCATE = allocator();

  private StringViews() {}

  /** Equal to {@code UTF8String.fromBytes(bytes, offset, length)}. */
  public static UTF8String of(byte[] bytes, int offset, int length) {
    UTF8String string;
    try {
      string = (UTF8String) (Object) ALLOCATE.invokeExact(UTF8String.class);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
    BASE.set(string, (Object) bytes);
    OFFSET.set(string, (long) Platform.BYTE_ARRAY_OFFSET + offset);
    NUM_BYTES.set(string, length);
    NUM_CHARS.set(string, -1);
    NUM_BYTES_VALID.set(string, -1);
    IS_VALID.set(string, VALIDITY_UNKNOWN);
    IS_FULL_ASCII.set(string, ASCII_UNKNOWN);
    return string;
  }

  private static VarHandle field(String name) {
    try {
      return MethodHandles.privateLookupIn(UTF8String.class, MethodHandles.lookup())
          .unreflectVarHandle(UTF8String.class.getDeclaredField(name));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Spark's UTF8String has changed", e);
    }
  }

  /** Naming {@code sun.misc.Unsafe} in the source would be a compiler warning. */
  private static MethodHandle allocator() {
    try {
      Field unsafe = Class.forName("sun.misc.Unsafe").getDeclaredField("theUnsafe");
      unsafe.setAccessible(true);
      MethodType type = MethodType.methodType(Object.class, Class.class);
      return MethodHandles.lookup().bind(unsafe.get(null), "allocateInstance", type);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this JVM has no sun.misc.Unsafe, which Spark needs too", e);
    }
  }
}
