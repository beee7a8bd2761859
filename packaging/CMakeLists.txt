# What `cmake --install` and the Debian package contain. docs/operations.md lists the paths.

install(TARGETS holdfast COMPONENT program)
install(DIRECTORY systemd/ DESTINATION lib/systemd/system COMPONENT program)
install(FILES sysusers.conf DESTINATION lib/sysusers.d RENAME holdfast.conf COMPONENT program)
install(DIRECTORY examples prometheus DESTINATION share/holdfast COMPONENT program)
install(DIRECTORY ../docs DESTINATION share/doc/holdfast COMPONENT program)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/holdfast COMPONENT program)
install(SCRIPT rewrite_links.cmake COMPONENT program)

# Only the package has these, because dpkg keeps an operator's edits and `cmake --install` does not.
install(DIRECTORY DESTINATION /etc/holdfast/nodes COMPONENT configuration EXCLUDE_FROM_ALL)
install(FILES examples/gateway.toml examples/etcd-proxy.toml DESTINATION /etc/holdfast
        COMPONENT configuration EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_NAME holdfast)
set(CPACK_PACKAGE_CONTACT "Holdfast maintainers <maintainers@holdfast.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "SQL database whose open transactions survive a failover")
set(CPACK_PACKAGE_DESCRIPTION
    "Holdfast runs as primary/standby pairs. The standby holds a live copy of the
primary's locks, uncommitted writes, cursors and cache contents. Applications
use PostgreSQL drivers.")
set(CPACK_STRIP_FILES ON)
set(CPACK_COMPONENTS_ALL program configuration)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ
    GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "systemd | systemd-sysusers, tzdata")
# Not recommended, because Debian would then start an etcd on every machine.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "etcd-server, postgresql-client")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA debian/*)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
include(CPack)
