import java.util.concurrent.TimeUnit;
import org.apache.pulsar.client.api.PulsarClient;

/** Sends two orders in one transaction, and waits for a line of input between them. */
public class TwoOrders {
    public static void main(String[] arguments) throws Exception {
        try (var client = PulsarClient.builder().serviceUrl(arguments[0]).enableTransaction(true).build()) {
            var producer = client.newProducer().topic("mqtt").enableBatching(false).create();
            var transaction = client.newTransaction().withTransactionTimeout(1, TimeUnit.HOURS).build().get();
            producer.newMessage(transaction).key("orders").value("unload".getBytes()).send();
            System.out.println("half");
            System.in.read();
            producer.newMessage(transaction).key("orders").value("leave".getBytes()).send();
            transaction.commit().get();
        }
    }
}
