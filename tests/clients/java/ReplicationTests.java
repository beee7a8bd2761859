import java.net.URI;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.Properties;
import org.postgresql.PGConnection;
import org.postgresql.replication.PGReplicationConnection;
import org.postgresql.replication.PGReplicationStream;
import org.postgresql.replication.ReplicationSlotInfo;

/** Takes a snapshot and follows a slot, as Debezium does. test_jdbc.py runs it. */
class ReplicationTests {
  // Each has a construct of the queries with which Debezium starts.
  static final String[] CATALOG_QUERIES = {
    "SELECT rolreplication, array_position(ARRAY(SELECT rolname FROM pg_auth_members JOIN pg_roles"
        + " ON roleid = oid WHERE member = r.oid), 'x')::bool IS TRUE FROM pg_roles r",
    "SELECT rolname FROM pg_roles WHERE pg_has_role('holdfast', oid, 'member')",
    "SELECT typinput = 'array_in'::regproc, typcategory, typtypmod FROM pg_type",
    "SELECT CASE pg_is_in_recovery() WHEN 't' THEN pg_last_wal_receive_lsn()"
        + " ELSE pg_current_wal_lsn() END",
    "SELECT pg_current_xact_id()",
    "SELECT catalog_xmin FROM pg_replication_slots WHERE database = current_database()",
    "SHOW wal_level",
  };

  public static void main(String[] arguments) throws Exception {
    URI uri = new URI(arguments[0]);
    String url = "jdbc:postgresql://" + uri.getHost() + ":" + uri.getPort() + uri.getPath();
    Properties properties = new Properties();
    properties.put("user", uri.getUserInfo().split(":")[0]);
    properties.put("password", uri.getUserInfo().split(":")[1]);
    Statement statement = DriverManager.getConnection(url, properties).createStatement();
    statement.execute("CREATE TABLE sales (id int PRIMARY KEY)");
    properties.put("replication", "database");
    properties.put("preferQueryMode", "simple");
    properties.put("assumeMinServerVersion", "9.4");
    Connection connection = DriverManager.getConnection(url, properties);
    connection.createStatement().execute("CREATE PUBLICATION feed FOR ALL TABLES");
    PGReplicationConnection api = connection.unwrap(PGConnection.class).getReplicationAPI();
    ReplicationSlotInfo slot =
        api.createReplicationSlot().logical().withSlotName("feed").withOutputPlugin("pgoutput").make();

    statement.execute("INSERT INTO sales VALUES (1)");
    statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    statement.execute("SET TRANSACTION SNAPSHOT '" + slot.getSnapshotName() + "'");
    for (String query : CATALOG_QUERIES) checkThat(statement.executeQuery(query).next(), query);
    statement.execute("LOCK TABLE sales IN ACCESS SHARE MODE");
    checkThat(!statement.executeQuery("TABLE sales").next(), "the snapshot precedes the insert");
    statement.execute("ROLLBACK");

    StringBuilder messageTypes = new StringBuilder();
    String position;
    try (PGReplicationStream stream =
        api.replicationStream()
            .logical()
            .withSlotName("feed")
            .withSlotOption("proto_version", 1)
            .withSlotOption("publication_names", "feed")
            .withSlotOption("messages", true)
            .start()) {
      readTransaction(stream, messageTypes);
      System.out.println("ready");
      System.in.read();
      statement.execute("DELETE FROM sales");
      readTransaction(stream, messageTypes);
      position = stream.getLastReceiveLSN().asString();
      stream.setFlushedLSN(stream.getLastReceiveLSN());
      stream.forceUpdateStatus();
    }
    checkThat(messageTypes.toString().replace("R", "").equals("BICBDC"), messageTypes);
    ResultSet result = connection.createStatement().executeQuery("TABLE pg_replication_slots");
    checkThat(result.next() && !result.getBoolean("active"), "the slot is released");
    checkThat(result.getString("confirmed_flush_lsn").equals(position), position);
  }

  static void readTransaction(PGReplicationStream stream, StringBuilder types) throws Exception {
    for (char type = 0; type != 'C'; types.append(type)) {
      ByteBuffer message = stream.read();
      type = (char) message.get();
    }
  }

  static void checkThat(boolean isSatisfied, Object description) {
    if (!isSatisfied) throw new AssertionError(description);
  }
}
