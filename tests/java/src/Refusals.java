import org.apache.pulsar.client.api.*;
import org.apache.pulsar.client.impl.PulsarClientImpl;

/** What Ledgerline does not do, it says so, in words that reach the application. */
final class Refusals extends Scenarios {
    Refusals(PulsarClient client) {
        super(client);
    }

    void transactions() throws Exception {
        String url = ((PulsarClientImpl) client).getConfiguration().getServiceUrl();
        expectReason("doesn't enable the transaction coordinator", () -> PulsarClient.builder().serviceUrl(url).enableTransaction(true).build());
    }

    private static void expectReason(String reason, Check.Action action) throws Exception {
        try {
            action.run();
        } catch (PulsarClientException refusal) {
            Check.that(refusal.getMessage().contains(reason), "the reason given was: " + refusal);
            return;
        }
        throw new AssertionError("succeeded");
    }
}
