import com.zaxxer.hikari.HikariDataSource;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;

/** Usage: LostSession URI. One of the programs of test_rollback_code.py. */
class LostSession {
  public static void main(String[] arguments) throws Exception {
    URI uri = new URI(arguments[0]);
    try (HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl("jdbc:postgresql://" + uri.getHost() + ":" + uri.getPort() + uri.getPath());
      pool.setUsername(uri.getUserInfo().split(":")[0]);
      pool.setPassword(uri.getUserInfo().split(":")[1]);
      try (Connection connection = pool.getConnection()) {
        connection.setAutoCommit(false);
        connection.createStatement().execute("SELECT * FROM seats FOR SHARE");
        System.out.println("ready");
        System.in.read();
        connection.commit();
      }
    } catch (SQLException error) {
      System.out.println(error.getSQLState());
    }
  }
}
