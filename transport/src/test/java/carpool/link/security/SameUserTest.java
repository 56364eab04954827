package carpool.link.security;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class SameUserTest {
  @Test
  void onlyTheOwnerOfTheOtherEndIsAdmitted() throws IOException {
    InetAddress loopback = InetAddress.getByName("127.0.0.1");
    SameUser owner = SameUser.asThisProcess();
    try (var listener = new ServerSocket(0, 1, loopback);
        var client = new Socket(loopback, listener.getLocalPort());
        var accepted = listener.accept()) {
      assertThatNoException().isThrownBy(() -> owner.authenticate(accepted));
      assertThatIOException()
          .isThrownBy(() -> new SameUser(owner.uid() + 1).authenticate(accepted));
    }
  }
}
