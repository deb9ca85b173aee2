package io.regionstore.monitoring.configuration;

import io.regionstore.monitoring.configuration.ConfigurationStore.StoredRecord;
import io.regionstore.protocol.ChangeSettingsRequest;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.rpc.AuditLog;
import io.regionstore.rpc.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads and changes the cluster-wide settings. Confined to the event loop. */
public final class SettingsAdmin {
  private final Supplier<ConfigurationStore> storeFactory;
  private final SettingTarget target;

  /** {@code storeFactory} returns a store that observes the current caller's deadline. */
  public SettingsAdmin(Supplier<ConfigurationStore> storeFactory, ConfigurationReplica replica) {
    this.storeFactory = storeFactory;
    this.target = replica.getSettingTarget();
  }

  public void serveMethods(Transport transport) {
    transport.serve(
        OperatorMethods.GET_CONFIGURATION,
        _ -> storeFactory.get().readRecord().thenApply(StoredRecord::record));
    transport.serve(
        OperatorMethods.CHANGE_SETTINGS,
        AuditLog.wrapHandler(OperatorMethods.CHANGE_SETTINGS, this::changeSettings));
  }

  private CompletableFuture<ConfigurationRecord> changeSettings(ChangeSettingsRequest request) {
    request.getNewSettingsMap().forEach(target::checkValue);
    ConfigurationStore store = storeFactory.get();
    return store
        .readRecord()
        .thenCompose(stored -> store.replaceRecord(stored, record -> applyChange(request, record)))
        .thenApply(StoredRecord::record);
  }

  private ConfigurationRecord.Builder applyChange(
      ChangeSettingsRequest request, ConfigurationRecord.Builder record) {
    // Another release may have stored a key that this one does not know.
    request.getResetKeysList().stream()
        .filter(key -> !record.containsSettings(key))
        .forEach(target::checkKey);
    request.getResetKeysList().forEach(record::removeSettings);
    return record.putAllSettings(request.getNewSettingsMap());
  }
}
