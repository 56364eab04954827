package carpool.spark.program.compat

import java.io.InputStream

/**
 * The standard input of a jar whose command had one, which does not reach the pool. Reading it ends
 * the program: `Scanner` and many programs would take an exception for the end of the input.
 */
private[program] final class AbsentInput(halt: Int => Unit) extends InputStream {

  /** A program that reads only what is there already would otherwise find nothing. */
  override def available(): Int = 1

  override def read(): Int = {
    val why = "the program read its standard input, which the pool does not pass on. " +
      "Ship that input with --files, or give the command </dev/null"
    System.err.println(why)
    halt(1)
    throw new IllegalStateException(why)
  }
}
