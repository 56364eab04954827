import java.io.File;
import java.util.concurrent.locks.LockSupport;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hive.conf.HiveConf;
import org.apache.hadoop.hive.metastore.HiveMetaStore;
import org.apache.hadoop.hive.metastore.MetaStoreEventListener;
import org.apache.hadoop.hive.metastore.MetaStorePreEventListener;
import org.apache.hadoop.hive.metastore.api.MetaException;
import org.apache.hadoop.hive.metastore.api.Table;
import org.apache.hadoop.hive.metastore.events.*;
import org.apache.hadoop.hive.metastore.txn.TxnDbUtil;

/** Hive's own metastore service, with the lock tables that Iceberg's commits need. */
public class MetastoreService {
  public static void main(String[] arguments) throws Throwable {
    Thread.currentThread().setContextClassLoader(Holder.class.getClassLoader());
    System.setProperty("hive.metastore.event.listeners", Holder.class.getName());
    System.setProperty("hive.metastore.pre.event.listeners", Refuser.class.getName());
    TxnDbUtil.prepDb(new HiveConf());
    HiveMetaStore.main(arguments);
  }

  /** Adds no partition while the working folder has the file "refuse partitions". */
  public static class Refuser extends MetaStorePreEventListener {
    public Refuser(Configuration settings) {
      super(settings);
    }

    @Override
    public void onEvent(PreEventContext event) throws MetaException {
      if (event instanceof PreAddPartitionEvent && new File("refuse partitions").exists()) {
        throw new MetaException("no partition is added now");
      }
    }
  }

  /**
   * Holds back the answer to a change that has been made, while the working folder has a file such
   * as "hold create dw.orders". It renames that file, so that only one change is held.
   */
  public static class Holder extends MetaStoreEventListener {
    public Holder(Configuration settings) {
      super(settings);
    }

    @Override
    public void onCreateDatabase(CreateDatabaseEvent event) {
      hold("create " + event.getDatabase().getName());
    }

    @Override
    public void onCreateTable(CreateTableEvent event) {
      hold("create", event.getTable());
    }

    @Override
    public void onAlterTable(AlterTableEvent event) {
      hold("alter", event.getNewTable());
    }

    @Override
    public void onDropTable(DropTableEvent event) {
      hold("drop", event.getTable());
    }

    @Override
    public void onAddPartition(AddPartitionEvent event) {
      event
          .getPartitionIterator()
          .forEachRemaining(it -> hold("add " + it.getValues().get(0) + " to", event.getTable()));
    }

    @Override
    public void onDropPartition(DropPartitionEvent event) {
      hold("unpartition", event.getTable());
    }

    private static void hold(String change, Table table) {
      hold("%s %s.%s".formatted(change, table.getDbName(), table.getTableName()));
    }

    private static void hold(String event) {
      var held = new File("held " + event);
      if (new File("hold " + event).renameTo(held)) {
        while (held.exists()) {
          LockSupport.parkNanos(20_000_000);
        }
      }
    }
  }
}
