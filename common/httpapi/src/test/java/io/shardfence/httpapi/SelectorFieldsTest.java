package io.shardfence.httpapi;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.shardfence.protocol.wire.BackupOperationRequest;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SelectorFieldsTest {
    @ParameterizedTest
    @MethodSource("listBackupFields")
    void backupRoutesRefuseANullField(String name) {
        assertThatThrownBy(() -> SelectorFields.requireAllValues(Collections.singletonMap(name, null)))
                .hasMessageContaining("field '" + name + "' must not be empty or null");
    }

    @ParameterizedTest
    @ValueSource(strings = {"grace_ms", "volume_snapshots", "release_after_ms"})
    void adminRoutesRefuseANullWhoseDefaultGuaranteesLess(String name) {
        assertThatThrownBy(() -> SelectorFields.requireValues(Collections.singletonMap(name, null)))
                .hasMessageContaining("field '" + name + "' must not be empty or null");
    }

    @Test
    void emptyPrefixIsRefusedButTheEmptyKeyIsAKey() {
        assertThatThrownBy(() -> SelectorFields.requireAllValues(Map.of("prefix", "")))
                .isInstanceOf(InvalidInputException.class);
        assertThatCode(() -> SelectorFields.requireAllValues(Map.of("key", ""))).doesNotThrowAnyException();
    }

    private static Stream<String> listBackupFields() {
        return BackupOperationRequest.getDescriptor().getFields().stream()
                .map(FieldDescriptor::getName)
                .filter(name -> !name.equals("timeout_ms"));
    }
}
