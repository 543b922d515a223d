import io.shardfence.api.local.Ports;

/** Prints the first of some free ports, which stay reserved until this process is killed. */
public final class FindPorts {
    private static final int PORT_COUNT = 40;

    public static void main(String[] arguments) throws InterruptedException {
        System.out.println(Ports.findFreeRange(PORT_COUNT));
        Thread.currentThread().join();
    }
}
