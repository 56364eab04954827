package org.apache.spark.carpool.hooks

import scala.jdk.OptionConverters._

import carpool.spark.program.compat.ProgramClassLoader

/** Tells which program's own classes have called a patched method of the JDK. */
private object CallingProgram {

  /** These only pass on their caller's call. */
  private val Relays = Seq("java.", "scala.", "com.google.common.", getClass.getPackageName)

  /** None for a call by a library that all jobs share, even if a program made it do that. */
  def loader: Option[ClassLoader] = StackWalker
    .getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
    .walk[Option[ClassLoader]] {
      _.filter(frame => !Relays.exists(frame.getClassName.startsWith))
        .findFirst()
        .toScala
        .map(_.getDeclaringClass.getClassLoader)
    }
    .filter(_.isInstanceOf[ProgramClassLoader])
}
