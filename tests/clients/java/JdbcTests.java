import com.zaxxer.hikari.HikariDataSource;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.net.URI;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.TimeZone;
import java.util.UUID;
import java.util.stream.IntStream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.util.PGInterval;
import org.postgresql.util.PGobject;
import org.postgresql.util.PSQLException;

/** Usage: JdbcTests URI METHOD. Runs one method on a database with the tables of schema.sql. */
final class JdbcTests {
  /** pgjdbc prepares a statement at its fifth execution, and then requests binary results. */
  private static final int EXECUTION_COUNT = 8;

  private final HikariDataSource pool;
  private final Connection connection;

  private JdbcTests(HikariDataSource pool, Connection connection) {
    this.pool = pool;
    this.connection = connection;
  }

  public static void main(String[] arguments) throws Exception {
    // pgjdbc sends this as the TimeZone setting.
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Berlin"));
    URI uri = new URI(arguments[0]);
    try (HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl("jdbc:postgresql://" + uri.getHost() + ":" + uri.getPort() + uri.getPath());
      pool.setUsername(uri.getUserInfo().split(":")[0]);
      pool.setPassword(uri.getUserInfo().split(":")[1]);
      try (Connection connection = pool.getConnection()) {
        JdbcTests.class.getDeclaredMethod(arguments[1]).invoke(new JdbcTests(pool, connection));
      }
    }
  }

  void testValuesRoundTrip() throws SQLException {
    PGobject json = new PGobject();
    json.setType("jsonb");
    json.setValue("{\"legs\": [1, 2.50]}");
    Object[] values = {
      true,
      -32768,
      Integer.MAX_VALUE,
      Long.MIN_VALUE,
      -1.5e300,
      new BigDecimal("-12345678901234567890.000000010"),
      "Z\u00fcrich 'a' \\",
      "window",
      "ab  ",
      new byte[] {0, -1, '\\'},
      Date.valueOf("2024-02-29"),
      Timestamp.valueOf("2024-07-01 02:30:00.123456"),
      Timestamp.valueOf("1969-12-31 23:59:59.5"),
      new PGInterval(1, 2, 3, 4, 5, 6.5),
      UUID.fromString("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"),
      json
    };
    String placeholders = String.join(", ", Collections.nCopies(values.length, "?"));
    for (int index = 0; index < EXECUTION_COUNT; ++index) {
      for (Object[] row : new Object[][] {values, new Object[values.length]}) {
        executeUpdate("INSERT INTO samples VALUES (" + placeholders + ")", row);
        ResultSet result = prepareStatement("DELETE FROM samples RETURNING *").executeQuery();
        checkEqual(true, result.next());
        for (int column = 1; column <= row.length; ++column) {
          checkEqual(row[column - 1], result.getObject(column));
        }
        result.getStatement().close();
      }
    }
  }

  void testJavaTimeAndArrays() throws SQLException {
    Object[] values = {
      LocalDate.parse("2024-02-29"),
      LocalDateTime.parse("2024-03-30T02:30:00.000001"),
      OffsetDateTime.parse("2024-10-27T00:30Z")
    };
    String columns = "date_value, timestamp_value, timestamptz_value";
    executeUpdate("INSERT INTO samples (" + columns + ") VALUES (?, ?, ?)", values);
    String query = "SELECT " + columns + " FROM samples WHERE (" + columns + ") = (?, ?, ?)";
    for (int index = 0; index < EXECUTION_COUNT; ++index) {
      try (PreparedStatement statement = prepareStatement(query, values)) {
        ResultSet result = statement.executeQuery();
        checkEqual(true, result.next());
        for (int column = 1; column <= values.length; ++column) {
          checkEqual(values[column - 1], result.getObject(column, values[column - 1].getClass()));
        }
      }
      for (Object seats :
          List.of(new int[] {3, 5}, connection.createArrayOf("bigint", new Long[] {3L, 5L}))) {
        try (PreparedStatement statement =
            prepareStatement("SELECT array_agg(seat) FROM seats WHERE seat = ANY(?)", seats)) {
          ResultSet result = statement.executeQuery();
          result.next();
          checkEqual(new Integer[] {3, 5}, result.getArray(1).getArray());
        }
      }
    }
  }

  void testBatchesAndGeneratedKeys() throws SQLException {
    connection.setAutoCommit(false);
    String insert = "INSERT INTO bookings (seat, note) VALUES (?, ?)";
    PreparedStatement statement =
        connection.prepareStatement(insert, Statement.RETURN_GENERATED_KEYS);
    // A batch of this length contains several Sync messages.
    for (int index = 0; index < 2000; ++index) {
      statement.setInt(1, 1 + index % 100);
      statement.setString(2, index % 2 == 0 ? null : "return");
      statement.addBatch();
    }
    checkEqual(2000, Arrays.stream(statement.executeBatch()).sum());
    checkEqual(2000, readRows(statement.getGeneratedKeys(), "booking_id").size());
    connection.commit();

    statement = connection.prepareStatement(insert);
    for (int seat : new int[] {1, 999, 2}) {
      statement.setInt(1, seat);
      statement.setString(2, "");
      statement.addBatch();
    }
    SQLException error = expectError("23503", statement::executeBatch);
    checkEqual(BatchUpdateException.class, error.getClass());
    connection.rollback();
    checkEqual(List.of("2000"), queryRows("SELECT count(*) FROM bookings"));
  }

  void testErrorsSavepointsAndTimeouts() throws SQLException {
    connection.setAutoCommit(false);
    executeUpdate("UPDATE seats SET passenger = ? WHERE seat = ?", "Ada", 1);
    Savepoint savepoint = connection.setSavepoint();
    SQLException error = expectError("23505", () -> executeUpdate("INSERT INTO seats VALUES (1)"));
    checkEqual("seats_pkey", ((PSQLException) error).getServerErrorMessage().getConstraint());
    expectError("25P02", () -> queryRows("SELECT 1"));
    connection.rollback(savepoint);
    connection.releaseSavepoint(savepoint);
    try (Connection otherConnection = pool.getConnection()) {
      Statement statement = otherConnection.createStatement();
      statement.setQueryTimeout(1);
      expectError("57014", () -> statement.execute("DELETE FROM seats WHERE seat = 1"));
    }
    connection.commit();
    checkEqual(List.of("1"), queryRows("SELECT seat FROM seats WHERE passenger = ?", "Ada"));
  }

  void testConnectionProperties() throws SQLException {
    checkEqual(true, connection.isValid(10));
    checkEqual("public", connection.getSchema());
    connection.setSchema("public");
    connection.setClientInfo("ApplicationName", "booking");
    checkEqual("booking", connection.getClientInfo("ApplicationName"));
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    checkEqual(Connection.TRANSACTION_REPEATABLE_READ, connection.getTransactionIsolation());
    connection.setAutoCommit(false);
    connection.setReadOnly(true);
    expectError("25006", () -> executeUpdate("DELETE FROM seats"));
    connection.rollback();
    checkEqual(List.of("Europe/Berlin"), queryRows("SHOW TimeZone"));
  }

  void testPreparedStatementAfterMigration() throws SQLException {
    String query = "SELECT * FROM seats WHERE seat = ?";
    for (int index = 0; index < EXECUTION_COUNT; ++index) {
      checkEqual(List.of("1 null"), queryRows(query, 1));
    }
    executeUpdate("ALTER TABLE seats ADD coach int DEFAULT 4");
    checkEqual(List.of("1 null 4"), queryRows(query, 1));
  }

  void testResultMetadata() throws SQLException {
    PreparedStatement statement = connection.prepareStatement("TABLE bookings LIMIT ?");
    checkEqual("int8", statement.getParameterMetaData().getParameterTypeName(1));
    ResultSetMetaData metadata = statement.getMetaData();
    checkEqual("bookings", metadata.getTableName(1));
    checkEqual(true, metadata.isAutoIncrement(1));
    checkEqual(ResultSetMetaData.columnNoNulls, metadata.isNullable(2));
    checkEqual(List.of(8, 2), List.of(metadata.getPrecision(3), metadata.getScale(3)));
  }

  void testDatabaseMetadata() throws SQLException {
    executeUpdate("COMMENT ON COLUMN bookings.fare IS 'In euros'");
    DatabaseMetaData metadata = connection.getMetaData();
    checkEqual(15, metadata.getDatabaseMajorVersion());
    checkEqual(63, metadata.getMaxColumnNameLength());
    checkEqual(
        List.of("bookings", "samples", "seats"),
        readRows(metadata.getTables(null, null, "%", new String[] {"TABLE"}), "TABLE_NAME"));
    checkEqual(
        List.of(
            "booking_id int8 NO null null",
            "seat int4 NO null null",
            "fare numeric NO 10 In euros",
            "note text YES null null"),
        readRows(
            metadata.getColumns(null, "public", "bookings", "%"),
            "COLUMN_NAME", "TYPE_NAME", "IS_NULLABLE", "COLUMN_DEF", "REMARKS"));
    checkEqual(
        List.of("seat seats_pkey"),
        readRows(metadata.getPrimaryKeys(null, null, "seats"), "COLUMN_NAME", "PK_NAME"));
    checkEqual(
        List.of("seat seats"),
        readRows(
            metadata.getImportedKeys(null, null, "bookings"), "FKCOLUMN_NAME", "PKTABLE_NAME"));
    checkEqual(
        List.of("bookings_pkey booking_id A", "bookings_seat_index seat A"),
        readRows(
            metadata.getIndexInfo(null, null, "bookings", false, true),
            "INDEX_NAME", "COLUMN_NAME", "ASC_OR_DESC"));
    checkEqual(true, readRows(metadata.getSchemas(), "TABLE_SCHEM").contains("public"));
    checkEqual(true, readRows(metadata.getTypeInfo(), "TYPE_NAME").contains("jsonb"));
    checkEqual(true, metadata.getSQLKeywords().contains("vacuum"));
    checkEqual(true, readRows(metadata.getCatalogs()).contains(connection.getCatalog()));
  }

  void testCopy() throws Exception {
    CopyManager manager = connection.unwrap(PGConnection.class).getCopyAPI();
    String rows = "101,Ada\n102,\n";
    checkEqual(2L, manager.copyIn("COPY seats FROM STDIN (FORMAT csv)", new StringReader(rows)));
    StringWriter output = new StringWriter();
    manager.copyOut("COPY (SELECT * FROM seats WHERE seat > 100 ORDER BY 1) TO STDOUT csv", output);
    checkEqual(rows, output.toString());
  }

  void runTakeoverTransaction() throws Exception {
    connection.setAutoCommit(false);
    String update = "UPDATE seats SET passenger = ? WHERE seat = ?";
    queryRows("SELECT * FROM seats WHERE seat = ? FOR UPDATE", 1);
    for (int index = 0; index < EXECUTION_COUNT; ++index) {
      executeUpdate(update, "Ada", 2);
    }
    PreparedStatement statement = prepareStatement("SELECT seat FROM seats ORDER BY seat");
    statement.setFetchSize(10);
    ResultSet seats = statement.executeQuery();

    System.out.println("ready");
    System.in.read();

    checkEqual(
        IntStream.rangeClosed(1, 100).mapToObj(String::valueOf).toList(), readRows(seats, "seat"));
    checkEqual(List.of("Ada"), queryRows("SELECT passenger FROM seats WHERE seat = ?", 2));
    executeUpdate(update, "Grace", 1);
    connection.commit();
    try (Connection idleConnection = pool.getConnection()) {
      checkEqual(true, idleConnection.isValid(10));
    }
  }

  private PreparedStatement prepareStatement(String sql, Object... parameters) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.length; ++index) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }

  private void executeUpdate(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters)) {
      statement.executeUpdate();
    }
  }

  private List<String> queryRows(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters)) {
      return readRows(statement.executeQuery());
    }
  }

  /** Returns each row as space-separated text: the named columns, or all if none is named. */
  private static List<String> readRows(ResultSet result, String... names) throws SQLException {
    int columnCount = names.length > 0 ? names.length : result.getMetaData().getColumnCount();
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      String[] fields = new String[columnCount];
      for (int index = 0; index < columnCount; ++index) {
        fields[index] =
            result.getString(names.length > 0 ? result.findColumn(names[index]) : index + 1);
      }
      rows.add(String.join(" ", fields));
    }
    return rows;
  }

  private interface SqlAction {
    void runAction() throws SQLException;
  }

  private static SQLException expectError(String expectedSqlState, SqlAction action) {
    try {
      action.runAction();
    } catch (SQLException error) {
      checkEqual(expectedSqlState, error.getSQLState());
      return error;
    }
    throw new AssertionError("expected SQLSTATE " + expectedSqlState + ", got no error");
  }

  private static void checkEqual(Object expected, Object actual) {
    if (!Objects.deepEquals(expected, actual)) {
      throw new AssertionError("expected " + expected + ", got " + actual);
    }
  }
}
