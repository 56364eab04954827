package carpool.spark.program.compat

import java.nio.file.{Files, Path}
import java.util.spi.ToolProvider

import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class StaticVariablesTest {
  private val Constant = Seq(
    "int notStatic;",
    "static final int LIMIT = Integer.parseInt(\"5\");",
    "static final Object WORD = java.util.regex.Pattern.compile(\"a\");",
    "static final Object RATES = Map.of(\"oslo\", List.of(1, 2));",
    "enum Kind { A } static final Kind FIRST = Kind.values()[0];",
    "record Rate(String name) {} static final Object RATE = new Rate(\"a\");",
    "static final Runnable STEP = () -> {};",
    "void fill(List<Integer> all) { Collections.addAll(all, 1); }",
    "public static void main(String[] all) { System.setProperty(\"rate\", \"7\"); }"
  )

  private val Variable = Seq(
    "static int count;",
    "static String name;",
    "static final int[] COUNTS = {0};",
    "static final Object SEEN = new HashSet<>();",
    "static final Object VIEW = Collections.unmodifiableList(new ArrayList<>());",
    "static final Object TOTALS = Map.of(\"a\", new java.util.concurrent.atomic.AtomicLong());",
    "enum One { IT; int count; } static final Object ONE = One.IT;",
    "void set() { System.setProperty(\"rate\", \"7\"); }",
    "void set() { java.sql.DriverManager.setLoginTimeout(7); }",
    "java.util.function.Consumer<Locale> set = Locale::setDefault;",
    "static final Object OWN = new ArrayList<String>() {};"
  )

  @Test def onlyFinalFieldsWithValuesThatCannotChangeAreConstants(@TempDir folder: Path): Unit = {
    val bodies = Constant ++ Variable
    compile(folder, bodies)
    val variables = bodies.zipWithIndex.collect {
      case (body, index) if {
            val loader = loaderOf(folder)
            Class.forName(s"Case$index", true, loader)
            loader.hasStaticVariables
          } =>
        body
    }
    assertEquals(Variable, variables)
  }

  @Test def aClassCountsOnceItIsInitialised(@TempDir folder: Path): Unit = {
    compile(folder, Seq("static int count = Integer.parseInt(\"1\");"))
    val loader = loaderOf(folder)
    Class.forName("Case0", false, loader)
    assertFalse(loader.hasStaticVariables)

    Class.forName("Case0", true, loader)
    assertTrue(loader.hasStaticVariables)
  }

  @Test def aJobsClassCountsInOneOfSparksPackagesToo(@TempDir folder: Path): Unit = {
    compile(folder, Seq("static int count;"), "package org.apache.spark.sql.acme;")
    val loader = loaderOf(folder)
    Class.forName("org.apache.spark.sql.acme.Case0", true, loader)
    assertTrue(loader.hasStaticVariables)
  }

  private def loaderOf(folder: Path) =
    new ProgramClassLoader(Seq(folder.toUri.toURL), getClass.getClassLoader, Nil, folder)

  private def compile(folder: Path, bodies: Seq[String], first: String = ""): Unit = {
    val classes = bodies.zipWithIndex.map { case (body, index) => s"class Case$index { $body }" }
    val source =
      Files.writeString(
        folder.resolve("Cases.java"),
        s"$first import java.util.*;" + classes.mkString
      )
    val javac = ToolProvider.findFirst("javac").orElseThrow()
    assertEquals(0, javac.run(System.out, System.err, "-proc:none", "-d", s"$folder", s"$source"))
  }
}
