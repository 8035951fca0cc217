import io.nereid.client.Wallet;
import io.nereid.client.rpc.Chain;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.KeyFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Duration;

/** An application with only the SDK on its class path. SmallSdkIT runs it. */
public class PayInvoice {
  public static void main(String[] arguments) {
    ClientConfig network = ClientConfig.load(Path.of(arguments[0]));
    Duration timeout = Duration.ofMinutes(2);
    char[] passphrase = "passphrase".toCharArray();
    try (Wallet shop = Wallet.create(Path.of("shop"), network, 1, passphrase);
        Wallet payer = Wallet.create(Path.of("payer"), network, 0, passphrase)) {
      payer.setTimeout(timeout);
      shop.setTimeout(timeout);
      payer.deposit(KeyFiles.read(Path.of(arguments[1])), 5_000, "first");
      Invoice invoice = shop.createInvoice(1_250, "order-1", "Tea", Duration.ofMinutes(15));
      System.out.println("payment " + payer.pay(invoice).status());
      try (var credits = shop.getViewer().subscribe(Chain.CREDITS, 1)) {
        for (CreditRecord credit : credits.poll(timeout)) {
          System.out.println("refund " + shop.refund(credit.toReceipt()).status());
        }
      }
    }
    System.out.println("Java " + Runtime.version().feature());
  }
}
