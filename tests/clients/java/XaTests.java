import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import javax.sql.XAConnection;
import javax.transaction.xa.XAException;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.postgresql.xa.PGXADataSource;

/** Sells seats 1 and 3, but not 2, through XA. test_two_phase_commit.py runs it. */
class XaTests {
  record Branch(String name) implements Xid {
    public int getFormatId() {
      return 1;
    }

    public byte[] getGlobalTransactionId() {
      return name.getBytes(StandardCharsets.UTF_8);
    }

    public byte[] getBranchQualifier() {
      return new byte[] {0, -1};
    }
  }

  public static void main(String[] arguments) throws Exception {
    URI uri = new URI(arguments[0]);
    PGXADataSource source = new PGXADataSource();
    source.setUrl("jdbc:postgresql://" + uri.getHost() + ":" + uri.getPort() + uri.getPath());
    source.setUser(uri.getUserInfo().split(":")[0]);
    source.setPassword(uri.getUserInfo().split(":")[1]);

    XAConnection connection = source.getXAConnection();
    XAResource resource = connection.getXAResource();
    Xid committed = sellSeat(connection, 1);
    waitForTakeover();
    resource.prepare(committed);
    Xid aborted = sellSeat(connection, 2);
    resource.prepare(aborted);
    resource.commit(sellSeat(connection, 3), /* onePhase= */ true);
    waitForTakeover();
    resource.rollback(aborted);
    connection.close();

    XAResource recovery = source.getXAConnection().getXAResource();
    Xid[] recovered = recovery.recover(XAResource.TMSTARTRSCAN);
    if (recovered.length != 1
        || !Arrays.equals(
            recovered[0].getGlobalTransactionId(), committed.getGlobalTransactionId())) {
      throw new AssertionError("recover() returned " + Arrays.toString(recovered));
    }
    recovery.commit(recovered[0], /* onePhase= */ false);
    try {
      recovery.commit(aborted, /* onePhase= */ false);
      throw new AssertionError("a transaction was committed after its rollback");
    } catch (XAException error) {
      if (error.errorCode != XAException.XAER_NOTA) throw error;
    }
  }

  static Xid sellSeat(XAConnection connection, int seat) throws SQLException, XAException {
    Xid branch = new Branch("sale of seat " + seat);
    try (Statement statement = connection.getConnection().createStatement()) {
      connection.getXAResource().start(branch, XAResource.TMNOFLAGS);
      statement.executeUpdate("UPDATE seats SET passenger = seat WHERE seat = " + seat);
      connection.getXAResource().end(branch, XAResource.TMSUCCESS);
    }
    return branch;
  }

  static void waitForTakeover() throws Exception {
    System.out.println("ready");
    System.in.read();
  }
}
