using System.IO;
using System.Linq;
using System.Runtime.InteropServices;
using Mono.Cecil;

namespace Decant.Tests
{
    static class Platform
    {
        /// <summary>Mono's facade of .NET Standard 2.0 lists the standard's types, though not their members.</summary>
        public static void TheLibraryUsesOnlyTypesOfNetStandard20()
        {
            var facade = Path.Combine(RuntimeEnvironment.GetRuntimeDirectory(), "../4.7.1-api/Facades/netstandard.dll");
            var standard = ModuleDefinition.ReadModule(facade);
            Check.Same(standard.Assembly.Name.Version, new System.Version(2, 0, 0, 0));
            var used = ModuleDefinition.ReadModule(typeof(Client).Assembly.Location).GetTypeReferences().ToList();
            Check.That(used.Count > 0, "no type was found");
            var missing = used.Select(type => type.FullName).Except(standard.ExportedTypes.Select(type => type.FullName));
            Check.Same(missing, new string[0]);
        }
    }
}
