import java.io.File;

/** Called from SQL. Holds one task for each file "hold NAME", as MetastoreService holds a change. */
public class Gate {
  public static boolean pass(String folder, String name, long row) throws InterruptedException {
    var held = new File(folder, "held " + name);
    new File(folder, "hold " + name).renameTo(held);
    while (held.exists()) {
      Thread.sleep(20);
    }
    return true;
  }

  public static void main(String[] arguments) {}
}
