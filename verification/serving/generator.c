/*
 * A RESP load generator that checks every answer. `scripts/measure-serving` compiles and drives it.
 *
 * Each key has one writing connection, and each value is a function of its key and version. A GET must return exactly such a value,
 * with a version between the last acknowledged before the GET was sent and the last sent before its reply arrived.
 *
 * Arguments: PORTS KEY_COUNT VALUE_BYTES THREAD_COUNT LOAD_MSET_COUNT WAIT_COMMAND [PASSWORD]. A password selects TLS.
 * Each line of input is a phase: ORDER DEPTH READ_PERCENT RATE WARMUP_S DURATION_S. It prints "begin", and then one line of JSON.
 */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum {
    CONNECTION_COUNT = 64,
    MAX_BATCH_SIZE = 1024,
    KEY_BYTES = 16,
    VERSION_BYTES = 4,
    POOL_BYTES = 1 << 26,
    BUCKETS_PER_DOUBLING = 64,
    BUCKET_COUNT = 40 * BUCKETS_PER_DOUBLING,
    REPLY_TIMEOUT_MS = 60000,
};
static const double ZIPF_THETA = 0.99;

typedef struct {
    uint32_t key;
    /* Of a SET, or the oldest that a GET may return. */
    uint32_t version;
    bool is_read;
} Operation;

/* A connection has one batch in flight. */
typedef struct {
    int index, descriptor;
    SSL *ssl;
    uint32_t next_sequential_key;
    Operation batch[MAX_BATCH_SIZE];
    int operation_count, answered_count, keys_per_write;
    bool awaits_wait_reply, has_error;
    uint64_t start_ns;
    char *input;
    size_t input_length;
} Connection;

typedef struct {
    int epoll_descriptor, connection_count;
    Connection *connections[CONNECTION_COUNT];
    char *output;
    uint64_t random_state, operation_count, error_count, wrong_count, histogram[BUCKET_COUNT];
} Worker;

static struct {
    /* "sequential" visits each key once, and ignores the times. The others are "uniform" and "zipf". */
    char order[16];
    bool is_sequential, is_zipf;
    int depth, read_percent;
    double rate, warmup_s, duration_s;
} phase;

static uint32_t key_count;
static int value_bytes, thread_count, load_mset_count;
static size_t buffer_bytes;
static const char *wait_command;
static char *value_pool, value_header[32];
static _Atomic uint32_t *sent_versions, *acknowledged_versions;
static double zipf_zeta, zipf_eta;
static atomic_bool is_measuring, is_stopped;

static void exit_with_error(const char *operation) {
    fprintf(stderr, "generator: %s failed: %s\n", operation, strerror(errno));
    exit(1);
}

static uint64_t read_clock_ns(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1000000000ull + time.tv_nsec;
}

/* SplitMix64. */
static uint64_t draw_random(uint64_t *state) {
    uint64_t bits = (*state += 0x9e3779b97f4a7c15ull);
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9ull;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111ebull;
    return bits ^ (bits >> 31);
}

/* The Zipf sampler is that of YCSB, with scrambled ranks. */
static uint32_t draw_key(Worker *worker) {
    uint64_t random = draw_random(&worker->random_state);
    if (!phase.is_zipf) return random % key_count;
    double fraction = (random >> 11) * 0x1p-53, scaled = fraction * zipf_zeta;
    uint64_t rank = scaled < 1                          ? 0
                    : scaled < 1 + pow(0.5, ZIPF_THETA) ? 1
                                                        : key_count * pow(zipf_eta * (fraction - 1) + 1, 1 / (1 - ZIPF_THETA));
    return rank * 2654435761ull % key_count;
}

/* Returns the incompressible bytes that follow the version in a value. */
static const char *get_payload(uint32_t key, uint32_t version) {
    uint64_t state = (uint64_t) key << 32 | version;
    return value_pool + draw_random(&state) % (POOL_BYTES - value_bytes);
}

static char *append_key(char *output, uint32_t key) {
    output = stpcpy(output, "$16\r\nrow:");
    for (int index = KEY_BYTES - 5; index >= 0; index--, key /= 10) output[index] = '0' + key % 10;
    return stpcpy(output + KEY_BYTES - 4, "\r\n");
}

static char *append_value(char *output, const Operation *write) {
    output = mempcpy(stpcpy(output, value_header), &write->version, VERSION_BYTES);
    return stpcpy(mempcpy(output, get_payload(write->key, write->version), value_bytes - VERSION_BYTES), "\r\n");
}

static bool is_blocked(Connection *connection, int result) {
    if (!connection->ssl) return result < 0 && errno == EAGAIN;
    int error = SSL_get_error(connection->ssl, result);
    return error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE;
}

/* Returns false if the socket had no input. */
static bool read_input(Connection *connection) {
    char *start = connection->input + connection->input_length;
    size_t capacity = buffer_bytes - connection->input_length;
    int count = connection->ssl ? SSL_read(connection->ssl, start, capacity) : read(connection->descriptor, start, capacity);
    if (count <= 0 && !is_blocked(connection, count)) exit_with_error("read");
    connection->input_length += count > 0 ? count : 0;
    return count > 0;
}

static void write_fully(Connection *connection, const char *bytes, size_t length) {
    while (length > 0) {
        int count = connection->ssl ? SSL_write(connection->ssl, bytes, length) : write(connection->descriptor, bytes, length);
        if (count > 0) {
            bytes += count;
            length -= count;
        } else if (!is_blocked(connection, count)
                   || poll(&(struct pollfd) {.fd = connection->descriptor, .events = POLLOUT}, 1, REPLY_TIMEOUT_MS) <= 0) {
            exit_with_error("write");
        }
    }
}

static bool is_idle(const Connection *connection) {
    return connection->answered_count == connection->operation_count && !connection->awaits_wait_reply;
}

/* Returns false once a sequential phase has no key left for the connection. */
static bool add_operation(Worker *worker, Connection *connection) {
    bool is_read = (int) (draw_random(&worker->random_state) % 100) < phase.read_percent;
    uint32_t key;
    if (!phase.is_sequential) {
        key = draw_key(worker);
        key = is_read ? key : key - key % CONNECTION_COUNT + connection->index;
    } else if ((key = connection->next_sequential_key) < key_count) {
        connection->next_sequential_key += CONNECTION_COUNT;
    } else {
        return false;
    }
    uint32_t version = is_read ? acknowledged_versions[key] : ++sent_versions[key];
    connection->batch[connection->operation_count++] = (Operation) {key, version, is_read};
    return true;
}

static void send_batch(Worker *worker, Connection *connection, uint64_t start_ns) {
    connection->operation_count = connection->answered_count = 0;
    connection->has_error = false;
    connection->start_ns = start_ns;
    connection->keys_per_write = phase.is_sequential && phase.read_percent == 0 ? load_mset_count : 1;
    while (connection->operation_count < phase.depth && add_operation(worker, connection)) {}
    char *cursor = worker->output;
    for (int index = 0; index < connection->operation_count; index++) {
        const Operation *operation = &connection->batch[index];
        if (operation->is_read) {
            cursor = append_key(stpcpy(cursor, "*2\r\n$3\r\nGET\r\n"), operation->key);
            continue;
        } else if (connection->keys_per_write == 1) {
            cursor = stpcpy(cursor, "*3\r\n$3\r\nSET\r\n");
        } else if (index % connection->keys_per_write == 0) {
            int pair_count = fmin(connection->keys_per_write, connection->operation_count - index);
            cursor += sprintf(cursor, "*%d\r\n$4\r\nMSET\r\n", 1 + 2 * pair_count);
        }
        cursor = append_value(append_key(cursor, operation->key), operation);
        connection->awaits_wait_reply = *wait_command;
    }
    cursor = connection->awaits_wait_reply ? stpcpy(cursor, wait_command) : cursor;
    write_fully(connection, worker->output, cursor - worker->output);
}

/* Returns the end of the RESP value at `cursor`, or NULL if it is incomplete. */
static char *skip_reply(char *cursor, char *end) {
    char *line_end = cursor < end ? memchr(cursor, '\n', end - cursor) : NULL;
    if (!line_end) return NULL;
    char type = *cursor;
    long count = type == '$' || type == '*' ? strtol(cursor + 1, NULL, 10) : -1;
    cursor = line_end + 1;
    if (type == '$' && count >= 0) return cursor + count + 2 <= end ? cursor + count + 2 : NULL;
    for (; count > 0 && cursor; count--) cursor = skip_reply(cursor, end);
    return cursor;
}

static bool is_right_value(const Operation *read, const char *reply) {
    size_t header_length = strlen(value_header);
    uint32_t version;
    if (memcmp(reply, value_header, header_length) != 0) return read->version == 0 && reply[1] == '-';
    memcpy(&version, reply + header_length, VERSION_BYTES);
    return version >= read->version && version <= sent_versions[read->key]
           && memcmp(reply + header_length + VERSION_BYTES, get_payload(read->key, version), value_bytes - VERSION_BYTES) == 0;
}

static void check_reply(Worker *worker, Connection *connection, const char *reply, const char *end) {
    bool is_right;
    if (connection->answered_count == connection->operation_count) {
        /* WAIT and WAITAOF end with the number of replicas that have the writes. */
        is_right = memcmp(end - 4, ":0\r\n", 4) != 0;
        connection->awaits_wait_reply = false;
    } else {
        const Operation *operation = &connection->batch[connection->answered_count];
        is_right = operation->is_read ? is_right_value(operation, reply) : memcmp(reply, "+OK\r\n", 5) == 0;
        connection->answered_count = fmin(connection->operation_count, connection->answered_count + connection->keys_per_write);
    }
    if (*reply == '-') {
        connection->has_error = true;
        if (worker->error_count++ == 0) fprintf(stderr, "generator: %.*s", (int) (end - reply), reply);
    } else {
        worker->wrong_count += !is_right;
    }
}

/* A batch with an error does not count as work. The latency of each of the others' operations is that of the batch. */
static void finish_batch(Worker *worker, Connection *connection) {
    if (connection->has_error) return;
    for (int index = 0; index < connection->operation_count; index++) {
        const Operation *operation = &connection->batch[index];
        if (!operation->is_read) acknowledged_versions[operation->key] = operation->version;
    }
    if (is_measuring) {
        uint64_t latency_us = (read_clock_ns(CLOCK_MONOTONIC) - connection->start_ns) / 1000;
        int shift = latency_us < 2 * BUCKETS_PER_DOUBLING ? 0 : 57 - __builtin_clzll(latency_us);
        worker->histogram[shift * BUCKETS_PER_DOUBLING + (latency_us >> shift)] += connection->operation_count;
        worker->operation_count += connection->operation_count;
    }
}

/* Returns whether the batch has ended. */
static bool receive_replies(Worker *worker, Connection *connection) {
    while (read_input(connection) && connection->ssl && SSL_pending(connection->ssl) > 0) {}
    char *cursor = connection->input, *end = cursor + connection->input_length, *next;
    for (; (next = skip_reply(cursor, end)); cursor = next) {
        if (is_idle(connection)) exit_with_error("matching a reply to a command");
        check_reply(worker, connection, cursor, next);
    }
    bool has_ended = cursor > connection->input && is_idle(connection);
    connection->input_length = end - cursor;
    memmove(connection->input, cursor, connection->input_length);
    if (has_ended) finish_batch(worker, connection);
    return has_ended;
}

/* With a rate, a request is timed from when it was due, and the thread polls so that its own wake-up adds no latency. */
static void *run_worker(void *argument) {
    Worker *worker = argument;
    struct epoll_event events[CONNECTION_COUNT];
    double due_ns = read_clock_ns(CLOCK_MONOTONIC);
    int busy_count = 0, next_index = 0;
    for (int index = 0; index < worker->connection_count && !phase.rate; index++, busy_count++) {
        worker->connections[index]->next_sequential_key = worker->connections[index]->index;
        send_batch(worker, worker->connections[index], due_ns);
    }
    while (busy_count > 0 || (phase.rate && !is_stopped)) {
        while (phase.rate && !is_stopped && busy_count < worker->connection_count && due_ns <= read_clock_ns(CLOCK_MONOTONIC)) {
            Connection *connection = worker->connections[next_index++ % worker->connection_count];
            if (is_idle(connection)) {
                send_batch(worker, connection, due_ns);
                busy_count++;
                due_ns += 1e9 * thread_count * phase.depth / phase.rate;
            }
        }
        /* The phase can stop after the loop's test, and with no request outstanding no reply will come. */
        bool is_polling = phase.rate && (!is_stopped || busy_count == 0);
        int event_count = epoll_wait(worker->epoll_descriptor, events, CONNECTION_COUNT, is_polling ? 0 : REPLY_TIMEOUT_MS);
        if (event_count == 0 && !is_polling) exit_with_error("waiting for a reply");
        for (int index = 0; index < event_count; index++) {
            Connection *connection = events[index].data.ptr;
            if (receive_replies(worker, connection)) {
                if (!phase.rate && !is_stopped) send_batch(worker, connection, read_clock_ns(CLOCK_MONOTONIC));
                busy_count -= is_idle(connection);
            }
        }
    }
    return NULL;
}

static void authenticate(Connection *connection, const char *password) {
    char text[512];
    SSL_set_fd(connection->ssl = SSL_new(SSL_CTX_new(TLS_client_method())), connection->descriptor);
    if (SSL_connect(connection->ssl) != 1) exit_with_error("SSL_connect");
    write_fully(connection, text, snprintf(text, sizeof text, "*2\r\n$4\r\nAUTH\r\n$%zu\r\n%s\r\n", strlen(password), password));
    if (SSL_read(connection->ssl, text, sizeof text) < 1 || text[0] != '+') exit_with_error("AUTH");
}

static void open_connection(Worker *worker, int index, int port, const char *password) {
    Connection *connection = calloc(1, sizeof *connection);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    connection->index = index;
    connection->input = malloc(buffer_bytes);
    connection->descriptor = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(connection->descriptor, (struct sockaddr *) &address, sizeof address)) exit_with_error("connect");
    setsockopt(connection->descriptor, IPPROTO_TCP, TCP_NODELAY, &(int) {1}, sizeof(int));
    if (password) authenticate(connection, password);
    fcntl(connection->descriptor, F_SETFL, O_NONBLOCK);
    struct epoll_event event = {.events = EPOLLIN, .data.ptr = connection};
    epoll_ctl(worker->epoll_descriptor, EPOLL_CTL_ADD, connection->descriptor, &event);
    worker->connections[worker->connection_count++] = connection;
}

static uint64_t compute_percentile_us(const uint64_t *histogram, uint64_t total, double fraction) {
    uint64_t count = 0;
    int bucket = 0;
    while (bucket < BUCKET_COUNT - 1 && (count += histogram[bucket]) < total * fraction) bucket++;
    return bucket < 2 * BUCKETS_PER_DOUBLING
               ? (uint64_t) bucket
               : (uint64_t) (bucket % BUCKETS_PER_DOUBLING + BUCKETS_PER_DOUBLING) << (bucket / BUCKETS_PER_DOUBLING - 1);
}

static void print_result(Worker *workers, double elapsed_ns, double cpu_ns) {
    uint64_t histogram[BUCKET_COUNT] = {0}, operation_count = 0, error_count = 0, wrong_count = 0;
    for (Worker *worker = workers; worker < workers + thread_count; worker++) {
        operation_count += worker->operation_count;
        error_count += worker->error_count;
        wrong_count += worker->wrong_count;
        worker->operation_count = worker->error_count = worker->wrong_count = 0;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) histogram[bucket] += worker->histogram[bucket];
        memset(worker->histogram, 0, sizeof worker->histogram);
    }
    printf("{\"operation_count\":%lu,\"elapsed_s\":%f,\"error_count\":%lu,\"wrong_count\":%lu,\"p50_us\":%lu,\"p99_us\":%lu,"
           "\"generator_load\":%.2f}\n",
           operation_count, elapsed_ns / 1e9, error_count, wrong_count, compute_percentile_us(histogram, operation_count, 0.5),
           compute_percentile_us(histogram, operation_count, 0.99), cpu_ns / elapsed_ns / thread_count);
}

static void run_phase(Worker *workers) {
    pthread_t threads[CONNECTION_COUNT];
    phase.is_sequential = strcmp(phase.order, "sequential") == 0;
    phase.is_zipf = strcmp(phase.order, "zipf") == 0;
    is_stopped = false;
    is_measuring = phase.is_sequential;
    for (int index = 0; index < thread_count; index++) pthread_create(&threads[index], NULL, run_worker, &workers[index]);
    usleep(phase.is_sequential ? 0 : phase.warmup_s * 1e6);
    uint64_t start_ns = read_clock_ns(CLOCK_MONOTONIC), start_cpu_ns = read_clock_ns(CLOCK_PROCESS_CPUTIME_ID), end_ns = 0;
    is_measuring = true;
    puts("begin");
    if (!phase.is_sequential) {
        usleep(phase.duration_s * 1e6);
        is_measuring = false;
        end_ns = read_clock_ns(CLOCK_MONOTONIC);
        is_stopped = true;
    }
    for (int index = 0; index < thread_count; index++) pthread_join(threads[index], NULL);
    end_ns = end_ns ? end_ns : read_clock_ns(CLOCK_MONOTONIC);
    print_result(workers, end_ns - start_ns, read_clock_ns(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_ns);
}

static void prepare_keys(void) {
    uint64_t state = read_clock_ns(CLOCK_REALTIME);
    value_pool = malloc(POOL_BYTES);
    for (int index = 0; index < POOL_BYTES / 8; index++) ((uint64_t *) value_pool)[index] = draw_random(&state);
    sprintf(value_header, "$%d\r\n", value_bytes);
    sent_versions = calloc(key_count, sizeof *sent_versions);
    acknowledged_versions = calloc(key_count, sizeof *acknowledged_versions);
    for (uint32_t rank = 1; rank <= key_count; rank++) zipf_zeta += pow(rank, -ZIPF_THETA);
    zipf_eta = (1 - pow(2.0 / key_count, 1 - ZIPF_THETA)) / (1 - (1 + pow(0.5, ZIPF_THETA)) / zipf_zeta);
}

int main(int argument_count, char **arguments) {
    int ports[CONNECTION_COUNT], port_count = 0;
    if (argument_count < 7) exit_with_error("parsing the arguments");
    for (char *port = strtok(arguments[1], ","); port; port = strtok(NULL, ",")) ports[port_count++] = atoi(port);
    key_count = atol(arguments[2]) / CONNECTION_COUNT * CONNECTION_COUNT;
    value_bytes = atoi(arguments[3]);
    thread_count = atoi(arguments[4]);
    load_mset_count = atoi(arguments[5]);
    wait_command = arguments[6];
    /* Pages that are never touched take no memory. */
    buffer_bytes = (size_t) (value_bytes + 512) * (value_bytes > 16384 ? 64 : MAX_BATCH_SIZE);
    setlinebuf(stdout);
    prepare_keys();

    Worker *workers = calloc(thread_count, sizeof *workers);
    for (int index = 0; index < thread_count; index++) {
        workers[index].epoll_descriptor = epoll_create1(0);
        workers[index].output = malloc(buffer_bytes);
        workers[index].random_state = *(uint64_t *) (value_pool + 8 * index);
    }
    for (int index = 0; index < CONNECTION_COUNT; index++) {
        open_connection(&workers[index % thread_count], index, ports[index % port_count], arguments[7]);
    }
    while (scanf("%15s %d %d %lf %lf %lf", phase.order, &phase.depth, &phase.read_percent, &phase.rate, &phase.warmup_s,
                 &phase.duration_s) == 6) {
        phase.depth = fmin(phase.depth, buffer_bytes / (value_bytes + 512));
        run_phase(workers);
    }
    return 0;
}
