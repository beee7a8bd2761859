#include "replication/backup_format.h"

#include <gtest/gtest.h>

#include <sstream>

#include "replication/backup_restore.h"

namespace holdfast {
namespace {

std::string encode_backup(const std::vector<BackupRecord>& records) {
  BackupWriter writer;
  std::string bytes;
  for (const BackupRecord& record : records) writer.append_record(bytes, record);
  return bytes;
}

BackupSummary verify_bytes(const std::string& bytes) {
  std::istringstream input(bytes);
  BackupReader reader(input);
  return verify_backup(reader, [] {});
}

class BackupFormatTest : public ::testing::Test {
 protected:
  const BackupHeader header{"main", "node1"};
  const BackupChunk chunk{"pages"};
  const WalEntry entry{{Epoch{2}, Lsn{7}}, "records"};
  const BackupTrailer trailer{Lsn{7}};
  const std::string bytes = encode_backup({header, chunk, chunk, entry, entry, trailer});
};

TEST_F(BackupFormatTest, DetectsEveryChangedByteAndEveryTruncation) {
  EXPECT_EQ(verify_bytes(bytes).trailer.published_lsn, Lsn{7});
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string changed_bytes = bytes;
    changed_bytes[offset] = static_cast<char>(~changed_bytes[offset]);
    EXPECT_THROW(verify_bytes(changed_bytes), InvalidBackupError) << offset;
    EXPECT_THROW(verify_bytes(bytes.substr(0, offset)), InvalidBackupError) << offset;
  }
}

TEST_F(BackupFormatTest, DetectsAMissingOrMisplacedRecord) {
  const std::size_t start = encode_backup({header, chunk, chunk}).size();
  const std::size_t end = encode_backup({header, chunk, chunk, entry}).size();
  EXPECT_THROW(verify_bytes(bytes.substr(0, start) + bytes.substr(end)), InvalidBackupError);
  EXPECT_THROW(verify_bytes(encode_backup({chunk, trailer})), InvalidBackupError);
  EXPECT_THROW(verify_bytes(encode_backup({header, trailer})), InvalidBackupError);
  EXPECT_THROW(verify_bytes(encode_backup({header, chunk, entry, chunk, trailer})),
               InvalidBackupError);
}

}  // namespace
}  // namespace holdfast
