package io.shardfence.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.shardfence.cli.fixture.HttpResult;
import io.shardfence.cli.fixture.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Calls every operation of the served description, and validates each request and reply against its schema. */
class OpenApiTest {
    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(layout -> layout.setShardCount(3).setChunkCount(12).setStopped(true));

    private final Set<String> calledOperations = new TreeSet<>();
    private JsonNode description;
    private String nodeName;

    @Test
    void describesWhatTheServerAcceptsAndReturns() throws Exception {
        nodeName = cluster.getAdmin().getStatus().getLeader();
        description = cluster.sendGet(nodeName, "/v1/openapi.json").expectJson(200);

        sendPost(200, "/v1/plan", "{'kind':'drain','shard':1}");
        sendPost(200, "/v1/jobs", "{'id':'j','kind':'reshard','range':'0%..50%','to':[2]}");
        sendPost(200, "/v1/jobs/{job}/update", "{'id':'a','bytes_per_second':1000000}");
        sendPost(200, "/v1/start", "{'id':'b','observed_holds':{'stop_ids':['initial-stop']}}");
        TestCluster.waitUntil(
                "the reshard", () -> cluster.getAdmin().getJob("j").hasEndTimeUs());
        sendPost(409, "/v1/jobs/{job}/abort", "{'id':'c'}");
        sendPost(200, "/v1/stop", "{'id':'d','hold':'h','reason':'r','wait_cleanup':true,'timeout_ms':20000}");
        sendPost(200, "/v1/settings", "{'id':'e','schedule':{'windows':['01:00-02:00'],'time_zone':'UTC'}}");
        sendPost(200, "/v1/shards", "{'id':'f','count':1}");
        sendPost(200, "/v1/recover", "{'trust_disks':true}");
        sendPost(404, "/v1/recover/lost-nodes", "{'nodes':['absent'],'dry_run':true}");
        sendPost(409, "/v1/recover/coordinators", "{}");
        sendPost(200, "/v1/recover/resume-history", "{'id':'resume'}");
        sendPost(409, "/v1/restore/volumes", "{'id':'volumes'}");
        sendPost(400, "/v1/users", "{'id':'i','name':'ada','role':'admin'}");
        sendPost(400, "/v1/users/{name}/rotate", "{'id':'i','grace_ms':0}");
        sendPost(400, "/v1/users/{name}/remove", "{'id':'i'}");
        sendPost(400, "/v1/credentials/reload", "{}");
        sendPost(200, "/v1/audit", "{'id':'export','name':'export','source':'cluster'}");
        sendPost(200, "/v1/scrub", "{'id':'scrub'}");
        sendPost(409, "/v1/repair/approve", "{'id':'approve'}");
        sendPost(200, "/v1/repair/accept-loss", "{'id':'accept','ranges':['0%..1%']}");
        sendPost(200, "/v1/upgrade/finalize", "{'id':'finalize'}");
        sendPost(200, "/v1/backups/{backup}/record", "{'id':'backup','event':'finish'}");
        for (String path :
                List.of("/v1/backups", "/v1/backups/list", "/v1/backups/merge", "/v1/backups/verify", "/v1/restore")) {
            sendPost(400, path, "{'id':'i','repository':'relative'}");
        }
        sendPost(400, "/v1/backups/prune", "{'id':'i','repository':'relative','keep':1}");
        sendPost(400, "/v1/backups/schedule", "{'id':'i','repository':'relative','every_ms':1000}");
        sendPost(200, "/v1/backup-schedule", "{'id':'schedule','every_ms':0}");
        sendPost(400, "/v1/repository-jobs", "{'id':'i'}");
        sendPost(400, "/v1/export", "{'id':'i','file':'rows','key':'k'}");
        sendPost(400, "/v1/import", "{'id':'i','file':'rows','overwrite':true}");
        sendPost(409, "/v1/nodes/{node}/maintenance", "{'id':'maintenance','duration_ms':0}");
        sendPost(200, "/v1/maintenance", "{'id':'host','host':'127.0.0.1','duration_ms':0}");
        sendPost(404, "/v1/nodes/plan", "{'remove':'absent'}");
        sendPost(404, "/v1/nodes", "{'id':'g','remove':'absent'}");
        sendPost(200, "/v1/restore/begin", "{'id':'r1','backup':'b','source':'/backups/b'}");
        sendPost(
                409,
                "/v1/repository-jobs",
                "{'id':'load','submission':{'timeout_ms':1},'import':{'load_id':'0000000000000001','served_manifest':'AA=='}}");
        sendPost(409, "/v1/restore/finish", "{'id':'r2','version':7}");
        sendPost(200, "/v1/restore/abandon", "{'id':'r3','version':1,'mode':'accept_data_loss'}");
        sendPost(400, "/v1/restore/discard", "{'id':'i','repository':'relative'}");
        TestCluster.waitUntil(
                "the new shard", () -> cluster.getAdmin().checkHealth().getOk());
        for (Map.Entry<String, JsonNode> path : description.get("paths").properties()) {
            if (path.getKey().equals("/v1/can-restart")) {
                checkResponse("get", path.getKey(), 409, cluster.sendGet(nodeName, path.getKey() + "?host=127.0.0.1"));
            } else if (path.getValue().has("get")) {
                String query = path.getKey().equals("/v1/routes") ? "?start=0&end=12" : "";
                checkResponse("get", path.getKey(), 200, cluster.sendGet(nodeName, expandPath(path.getKey()) + query));
            }
        }
        checkResponse("get", "/v1/jobs/{job}", 404, cluster.sendGet(nodeName, "/v1/jobs/absent"));
        sendPost(200, "/v1/rules/{rule}/remove", "{'id':'h'}");
        sendPost(200, "/v1/step-down", "{}");

        assertThat(calledOperations).containsExactlyInAnyOrderElementsOf(description.findValuesAsText("operationId"));
        assertThat(validateJson(description.at("/components/schemas/StatusReply"), "{\"leader\":7}"))
                .isNotEmpty();
    }

    private void sendPost(int expectedStatus, String template, String singleQuotedBody) {
        String body = singleQuotedBody.replace('\'', '"');
        JsonNode schema =
                description.get("paths").get(template).at("/post/requestBody/content/application~1json/schema");
        assertThat(validateJson(schema, body)).as("request to " + template).isEmpty();
        checkResponse("post", template, expectedStatus, cluster.sendPost(nodeName, expandPath(template), body));
    }

    private void checkResponse(String method, String template, int expectedStatus, HttpResult result) {
        result.expectJson(expectedStatus);
        JsonNode operation = description.get("paths").get(template).get(method);
        JsonNode response = operation.get("responses").get(expectedStatus == 200 ? "200" : "default");
        assertThat(validateJson(response.at("/content/application~1json/schema"), result.body()))
                .as("reply of " + template)
                .isEmpty();
        calledOperations.add(operation.get("operationId").asText());
    }

    private List<?> validateJson(JsonNode schema, String json) {
        ObjectNode document = schema.deepCopy();
        document.set("components", description.get("components"));
        return SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(document.toString())
                .validate(json, InputFormat.JSON);
    }

    private String expandPath(String template) {
        return template.replace("{shard}", "0").replace("{node}", nodeName).replaceAll("\\{\\w+}", "j");
    }
}
