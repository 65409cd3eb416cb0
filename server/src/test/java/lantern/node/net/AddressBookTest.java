package lantern.node.net;

import static lantern.node.net.Loopback.A;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import lantern.base.cluster.Region;
import lantern.base.config.Config;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddressBookTest {
  private static final String HOST = "a.example";
  private static final Addresses.Dns DOWN =
      host -> {
        throw new UnknownHostException(host);
      };

  @TempDir private Path folder;

  @Test
  void aProcessThatStartsWhileDnsIsDownDialsTheLastAddressAndSaysSo() {
    start(answering("10.0.0.1")).find(A).join();

    var addresses = start(DOWN);

    assertEquals(at("10.0.0.1"), addresses.find(A).join());
    assertEquals(List.of(A), addresses.failing());
  }

  @Test
  void anAnswerFromDnsComesFirstAndIsKept() {
    start(answering("10.0.0.1")).find(A).join();

    assertEquals(at("fd00::2"), start(answering("fd00::2")).find(A).join());
    assertEquals(at("fd00::2"), start(DOWN).find(A).join());
  }

  @Test
  void aDamagedFileIsAsGoodAsNone() throws IOException {
    Files.writeString(file(), HOST + " 10.0.\0\0\0");

    assertEquals(Optional.empty(), start(DOWN).find(A).join());
  }

  @Test
  void nothingIsWrittenToAFolderThatMayBeAnothers() {
    AddressBook.read(file(), Set.of(HOST), Runnable::run)
        .note(HOST, InetAddress.ofLiteral("10.0.0.1"));

    assertFalse(Files.exists(file()));
  }

  private Addresses start(Addresses.Dns dns) {
    var book = AddressBook.read(file(), Set.of(HOST), Runnable::run);
    book.keepIn(file());
    var listed = InetSocketAddress.createUnresolved(HOST, 7400);
    var replica = new Config.Replica(A, new Region("east"), listed, listed, listed);
    return new Addresses(List.of(replica), dns, book, () -> 0);
  }

  private Path file() {
    return folder.resolve("addresses");
  }

  private static Addresses.Dns answering(String literal) {
    return _ -> InetAddress.ofLiteral(literal);
  }

  private static Optional<InetSocketAddress> at(String literal) {
    return Optional.of(new InetSocketAddress(InetAddress.ofLiteral(literal), 7400));
  }
}
