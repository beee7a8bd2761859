#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "cli/certificates.h"
#include "cli/option_values.h"
#include "cli/server_options.h"
#include "io/text_file.h"
#include "support/system_loop_test.h"

namespace holdfast::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr const char* kSecret = "0123456789abcdef";
constexpr const char* kNodeConfig = R"(zone = "east"
name = "a"
data_dir = "data"
client_address = "127.0.0.1:7001"
peer_address = "[::1]:7002"
status_address = "127.0.0.1:7003"
etcd_endpoints = "http://127.0.0.1:7005"
cluster_secret_file = "secret"
password_file = "secret"
failure_timeout = "1.5s"
)";

class OptionsTest : public SystemLoopTest {
 protected:
  OptionsTest() { write_private_file(directory / "secret", std::string(kSecret) + "\r\n"); }

  NodeOptions read_node_options(const std::string& config, const FlagValues& flag_values = {}) {
    write_private_file(directory / "node.toml", config);
    NodeCommand command;
    apply_options(define_options(command), flag_values, directory / "node.toml");
    return command.options;
  }
};

TEST_F(OptionsTest, ReadsAFileAndLetsFlagsOverrideIt) {
  const NodeOptions options =
      read_node_options(kNodeConfig, {{"name", {"z"}}, {"buffer_pool", {"2GB"}}});
  EXPECT_EQ(options.replica.node_name, "z");
  EXPECT_EQ(options.data_directory, std::filesystem::canonical(directory) / "data");
  EXPECT_THAT(options.etcd.endpoints, ElementsAre("127.0.0.1:7005"));
  EXPECT_EQ(options.replica.cluster_secret.get_current(), kSecret);
  EXPECT_EQ(options.replica.failure_timeout, std::chrono::milliseconds(1500));
  EXPECT_EQ(options.replica.buffer_pool_size, std::size_t{2} << 30);
}

TEST_F(OptionsTest, ReadsAFileWithAByteOrderMarkAndCrlf) {
  const std::string config = "\xEF\xBB\xBF" + absl::StrReplaceAll(kNodeConfig, {{"\n", "\r\n"}});
  EXPECT_EQ(read_node_options(config).zone, "east");
}

TEST_F(OptionsTest, AcceptsAnyAddressWithTheCertificateOfANode) {
  create_certificates(
      {directory, {{CertificateRole::kNode, "a"}, {CertificateRole::kGateway, "a"}}});
  const std::string config =
      absl::StrReplaceAll(kNodeConfig, {{"127.0.0.1:7001", "10.1.2.4:7001"}, {"http:", "https:"}});
  const NodeOptions options = read_node_options(config + "tls_directory = \"node-a\"");
  EXPECT_EQ(options.replica.client_address, "10.1.2.4:7001");
  EXPECT_EQ(options.etcd.tls_directory, options.tls_directory);

  EXPECT_THAT([&] { read_node_options(config + "tls_directory = \"gateway-a\""); },
              ThrowsMessage<std::runtime_error>(HasSubstr("not a certificate with the role node")));
  EXPECT_THAT([&] { read_node_options(config + "etcd_tls_directory = \"node-a\""); },
              ThrowsMessage<std::runtime_error>(HasSubstr("requires TLS")));
}

TEST_F(OptionsTest, ResolvesAHostName) {
  const std::string config = absl::StrReplaceAll(kNodeConfig, {{"127.0.0.1", "localhost"}});
  EXPECT_EQ(read_node_options(config).replica.client_address, "127.0.0.1:7001");
}

TEST_F(OptionsTest, NamesTheLineAndTheFixOfAnError) {
  struct TestCase {
    std::string old_text;
    std::string new_text;
    std::string expected_message;
  };
  const TestCase test_cases[] = {
      {"data_dir", "data-dir", "node.toml:3: unknown key \"data-dir\"; did you mean \"data_dir\"?"},
      {"data_dir", "DATA_DIRECTORY", "did you mean \"data_dir\"?"},
      {"data_dir", "colour",
       "node.toml:3: unknown key \"colour\"; expected one of: name, data_dir"},
      {"data_dir", "[node]\ndata_dir",
       "node.toml:3: unknown key \"node\"; the file has no sections"},
      {"\"1.5s\"", "250", "node.toml:10: failure_timeout: \"250\" is not a duration"},
      {"\"1.5s\"", "1.5", "node.toml:10: failure_timeout: wrong type of value"},
      {"\"1.5s\"", "1.5s", "node.toml:10: invalid TOML"},
      {"127.0.0.1:7001", "0.0.0.0:7001",
       "node.toml:4: client_address: 0.0.0.0:7001 is not a loopback"},
      {"127.0.0.1:7005", "10.1.3.4:7005", "etcd_endpoints: 10.1.3.4:7005 is not a loopback"},
      {"http:", "https:", "node.toml:7: etcd_endpoints: the scheme of https://127.0.0.1:7005"},
      {"\"1.5s\"", "\"1.5s\"\ntls_directory = \"absent\"",
       "node.toml:11: tls_directory: cannot load"},
      {"127.0.0.1:7001", "127.0.0.1:70001",
       "node.toml:4: client_address: \"127.0.0.1:70001\" is not an address"},
      {"zone =", "spare_host =", "node.toml:1: spare_host: \"east\" is neither true nor false"},
      {"\"data\"", "\"\"", "node.toml:3: data_dir: the value is empty"},
      {"name =", "# name =", "node.toml: missing required option(s): name"},
      {"\"secret\"", "\"absent\"", "node.toml:8: cluster_secret_file: cannot open"},
  };
  for (const TestCase& test_case : test_cases) {
    const std::string config =
        absl::StrReplaceAll(kNodeConfig, {{test_case.old_text, test_case.new_text}});
    EXPECT_THAT([&] { read_node_options(config); },
                ThrowsMessage<std::runtime_error>(HasSubstr(test_case.expected_message)));
  }
}

TEST_F(OptionsTest, RefusesASecretThatOtherUsersCanRead) {
  std::filesystem::permissions(directory / "secret", std::filesystem::perms::group_read,
                               std::filesystem::perm_options::add);
  EXPECT_THAT([&] { read_node_options(kNodeConfig); },
              ThrowsMessage<std::runtime_error>(HasSubstr("run: chmod 600")));
}

TEST(OptionValuesTest, ParsesSizes) {
  for (const char* text : {"256MB", "256MiB", "256 mb", "256M", "262144kB", "268435456"}) {
    EXPECT_EQ(parse_size(text, 0), std::uint64_t{256} << 20) << text;
  }
  for (const char* text : {"", "MB", "-1MB", "1.5GB", "1,024MB", "1 2MB", "1PB", "99999999999TB"}) {
    EXPECT_THROW(parse_size(text, 0), std::invalid_argument) << text;
  }
  EXPECT_THROW(parse_buffer_pool_size("256"), std::invalid_argument);
}

}  // namespace
}  // namespace holdfast::cli
