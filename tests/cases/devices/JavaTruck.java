import java.io.BufferedReader;
import java.io.InputStreamReader;
import org.eclipse.paho.client.mqttv3.MqttAsyncClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;

/** JavaTruck PORT NAME publishes each line of its input at QoS 2, and ends once all are acknowledged. */
public class JavaTruck {
    public static void main(String[] arguments) throws Exception {
        var client = new MqttAsyncClient("tcp://127.0.0.1:" + arguments[0], arguments[1], new MemoryPersistence());
        var options = new MqttConnectOptions();
        options.setMqttVersion(MqttConnectOptions.MQTT_VERSION_3_1_1);
        options.setCleanSession(false);
        options.setAutomaticReconnect(true);
        options.setMaxReconnectDelay(1000);
        options.setMaxInflight(50);
        client.connect(options).waitForCompletion();
        var input = new BufferedReader(new InputStreamReader(System.in));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            while (!isTaken(client, "trucks/" + arguments[1], line)) {
                Thread.sleep(5);
            }
        }
        while (client.getPendingDeliveryTokens().length > 0 || !client.isConnected()) {
            Thread.sleep(20);
        }
        System.exit(0);
    }

    private static boolean isTaken(MqttAsyncClient client, String name, String line) throws MqttException {
        try {
            client.publish(name, line.getBytes(), 2, false);
            return true;
        } catch (MqttException refusal) {
            int code = refusal.getReasonCode();
            if (code != MqttException.REASON_CODE_CLIENT_NOT_CONNECTED && code != MqttException.REASON_CODE_MAX_INFLIGHT) {
                throw refusal;
            }
            return false;
        }
    }
}
